"""A purchase fails for good, and its owner buys anew with no key. A retry with the failed order's key then reaches a restored copy, which must not buy again.
CONTROL=1: the owner buys anew with a preview's key."""

from rig_wallet import *


def case(r):
    issuer = r.launch()
    a = funded(r, issuer, "a", tokens=())
    rival = funded(r, issuer, "rival", tokens=())
    offers = [order(issuer, "sell", tokens="100", price=str(price)) for price in (1000000, 1100000, 1200000)]
    for it in offers:
        raw(r, it["offer"]["outpoint"][:64])
    r.mine(1)
    settle(a, rival, issuer)
    asks = lambda t, n: must(lambda: len(t.get("/v1/market/book")["asks"]) == n, "the book")

    def buy(t, key=None, **more):
        status, text = fetch(t, "POST", "/v1/market/buy", dict(tokens="100", limit="1300000", **more), key)
        return json.loads(text)

    asks(a, 3)
    key = buy(a, dry_run=True)["key"]
    buy(a, key)
    failed = history(a)[0]
    raw(r, failed["txid"])
    raw(r, order(rival, "take", offer=issuer.item(offers[0])["offer"]["text"], fee_rate=100)["txid"])
    fund(r, a, 0.02, 3)
    r.mine(8)
    settle(a)
    asks(a, 2)
    if a.item(failed)["state"] != "conflicted":
        raise RuntimeError("the purchase did not fail")
    buy(a, buy(a, dry_run=True)["key"] if CONTROL else None)
    raw(r, history(a)[0]["txid"])
    r.mine(8)
    settle(a)
    kill(a)
    b = Trader(r, "b", a.words)
    asks(b, 1)
    reply = buy(b, key)
    time.sleep(2)
    r.mine(1)
    total = b.caught_up()["tokens"]["total"]
    return (
        total == "100",
        f"16 blocks after the order failed, its key gets {reply.get('code') or 'a new purchase'} in the copy; the wallet has {total} KST, and wanted 100",
    )


run(case)
