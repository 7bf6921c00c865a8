"""docs/api.md: "To change the token, delete its file and restart the node." That must work for a background node too."""

# Usage: SCRIPT PATH_TO_KESTREL. Needs litecoind. CONTROL=1: the node is stopped before the file is deleted.
from rig_tools import *


def case(r):
    launch(r)
    trader = Background(r, "trader").with_wallet()
    file = r.dir + "/trader/api.token"
    leaked = open(file).read().strip()
    if CONTROL:
        trader.cli("stop")
    os.remove(file)
    stopped, started = trader.cli("stop"), trader.cli("start")
    time.sleep(3)
    c = http.client.HTTPConnection("127.0.0.1", trader.api, timeout=30)
    c.request("GET", "/v1/wallet", None, {"Authorization": "Bearer " + leaked})
    status, own = c.getresponse().status, trader.cli("wallet", "info")[0]
    return (
        status == 401 and own == 0,
        f"`stop` gives {stopped}, and `start` {started}; the old token now gets {status}, and the owner's `wallet info` exits with {own}",
    )


run(case)
