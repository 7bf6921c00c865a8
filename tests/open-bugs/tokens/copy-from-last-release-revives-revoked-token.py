"""TK5, design 5: the owner copies the data folder before upgrading from 0.7.0, upgrades, revokes a trade token, and copies the saved files over the folder.
CONTROL=1: the copy is made after the upgrade. RELEASES has kestrel-73fd7b9c."""

from rig_tools import *


def case(r):
    issuer = launch(r)
    n = Node(r, "trader", binary=BIN if CONTROL else earlier("73fd7b9c")).with_wallet()
    fund(r, issuer, n)
    token = n.post(
        "/v1/tokens", name="phone", scope="trade", bounds={"sell_at_least": "10000", "daily_fees": "100000"}
    )["token"]

    def phone(path, **body):
        c = http.client.HTTPConnection("127.0.0.1", n.api, timeout=60)
        c.request(
            "POST" if body else "GET", path, json.dumps(body) if body else None, {"Authorization": "Bearer " + token}
        )
        return c.getresponse().status

    time.sleep(2)
    stop(n.proc)
    n.start()
    n.caught_up()
    time.sleep(2)  # The wallet has nothing left to save.
    stop(n.proc)
    sh(r, "cp -a trader saved")
    n.binary = BIN
    n.start()
    n.caught_up()
    code, text = n.cli("access", "revoke", "phone")
    if code or phone("/v1/wallet/balance") != 401:
        raise RuntimeError(text)
    stop(n.proc)
    sh(r, "cp -a saved/. trader/")
    n.start()
    n.synced()
    n.caught_up()
    status = phone("/v1/wallet/sell", tokens="1000", price="10000000")
    return status == 401, f"after the copy was put back, the revoked token's offer of all KST got {status}"


run(case)
