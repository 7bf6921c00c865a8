"""A client has read a wallet's events, and an older disk image is put back. The image makes payments up to the same event number, and someone reads its history.
The client resumes by number, and must get those events or a refusal. CONTROL=1: it resumes by cursor."""

from rig_wallet import *
from rig_doubts import *


def case(r):
    issuer = r.launch()
    a = funded(r, issuer, "a")
    stop(a)
    shutil.copytree(r.dir + "/a", r.dir + "/image")
    restart(a)
    settle(a)
    for n in range(2):
        a.post(
            "/v1/market/quotes", side="sell", tokens="100", price=str(1000000 + n), fee_budget="0", allow_crossing=True
        )
    read = a.get("/v1/wallet/history")
    kill(a)
    put_back(r.dir + "/image", r.dir + "/a")
    restart(a)
    settle(a)
    ids = []
    while a.get("/v1/wallet/history")["event"] < read["event"] or not ids:
        ids.append(order(a, "send", to=coin_payee(), amount="100000")["id"])
    c = http.client.HTTPConnection("127.0.0.1", a.api, timeout=4)
    events = []
    c.request(
        "GET",
        f"/v1/wallet/events?after={read['cursor' if CONTROL else 'event']}",
        None,
        {"Authorization": "Bearer " + open(r.dir + "/a/api.token").read().strip()},
    )
    reply = c.getresponse()
    if reply.status != 200:
        return True, f"the stream is refused: {reply.status} {json.loads(reply.read())}"
    with contextlib.suppress(TimeoutError):
        for line in reply:
            events += [line] * line.startswith(b"data:")
    return (
        len(events) >= len(ids),
        f"the stream resumes after event {read['event']} with 200, and gives {len(events)} events for the new payments {ids}",
    )


run(case)
