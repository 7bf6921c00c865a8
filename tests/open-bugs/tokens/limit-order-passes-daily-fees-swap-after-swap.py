"""Design 5 (bounds on fees hold for each swap), TK7: a trade token whose daily fees pay for less than one swap buys from 30 small offers, with a `rest`.
CONTROL=1: the same order without `rest`."""

from rig_tools import *

ROWS, DAILY = 30, 1000


def case(r):
    issuer = launch(r)
    m, b = Node(r, "maker").with_wallet(), Node(r, "bot").with_wallet()
    fund(r, issuer, m)
    for i in range(ROWS):
        r.rpc("sendtoaddress", b.post("/v1/wallet/receive", fresh=True)["coin_address"], 0.1)
        i % 10 == 9 and r.mine(1)
    for i in range(ROWS):
        m.caught_up()
        m.post("/v1/wallet/sell", tokens="10", price=str(80000 + i))
        if i % 5 == 4:
            time.sleep(1)
            r.mine(1)
    b.caught_up()
    must(lambda: len(b.get("/v1/market/book?limit=100")["asks"]) == ROWS, "the asks")
    token = b.post("/v1/tokens", name="bot", scope="trade", bounds={"buy_at_most": "9000", "daily_fees": str(DAILY)})[
        "token"
    ]
    c = http.client.HTTPConnection("127.0.0.1", b.api, timeout=100)
    c.request(
        "POST",
        "/v1/market/buy",
        json.dumps({"tokens": str(10 * ROWS), "limit": str(90000 * ROWS), **({} if CONTROL else {"rest": {}})}),
        {"Authorization": "Bearer " + token},
    )
    got = c.getresponse()
    said = json.loads(got.read())
    if got.status != 200:
        raise RuntimeError(str(said))
    for _ in range(3):
        time.sleep(4)
        r.mine(1)
    b.caught_up()
    swaps = [it for it in b.history() if it["kind"] == "buy" and it["state"] == "confirmed"]
    return (
        len(swaps) <= 1,
        f"the reply said {said['skipped']}; the wallet then mined {len(swaps)} swaps for {sum(int(it['fee']) for it in swaps)} in fees, and the token's daily fees are {DAILY}",
    )


run(case)
