"""A limit purchase takes an offer at 1,000,000, and a fee spike drops that swap for one block. The offer stays open, so the order must not buy at 1,900,000 instead.
REST=1 orders twice the amount with no second offer, so that a bid is listed before the spike. CONTROL=1 restarts the full node with no spike."""

from rig_record import *


def case(c):
    c.launch(1, True)
    full = c.fulls[0]
    usual = full.argv
    has_rest = os.environ.get("REST")
    buyer, stranger = [c.node(name).create() for name in ("buyer", "stranger")]
    c.fund([buyer, stranger], 10000, (1,))
    c.issuer.caught_up()
    prices = ["1000000"] if has_rest else ["1000000", "1900000"]
    for price in prices:
        offer = c.issuer.post("wallet/sell", tokens="100", price=price)["offer"]
        must(lambda: c.pooled(offer["outpoint"][:64]), "the opening")
    c.mine()
    buyer.caught_up()
    must(lambda: len(buyer.get("market/book")["asks"]) == len(prices), "the book")

    def floor(*flags):
        full.kill(signal.SIGTERM)
        full.argv = usual + list(flags)
        full.start().up()
        must(lambda: full.rpc("getconnectioncount"), "the miner")
        c.mine_only()
        buyer.caught_up()
        time.sleep(3)

    size = 200 if has_rest else 100
    order = buyer.post("market/buy", tokens=str(size), limit=str(20000 * size), rest={})["order"]
    time.sleep(1)
    floor(*[] if CONTROL else ["-minrelaytxfee=0.0002"])
    if has_rest:
        c.mine_only()
        stranger.caught_up()
        time.sleep(3)
        trade = lambda side, limit: until(
            lambda: stranger.post("market/" + side, tokens="100", limit=limit, fee_rate=25), 8, 1
        )
        bought = trade("buy", "1000000")
        sold = bought and trade("sell", "2000000")
        return (
            not sold,
            f"a stranger bought for {bought and bought['price']} and sold to the order for {sold and sold['price']}",
        )
    floor()
    c.mine_only(*[full.rpc("getrawtransaction", txid) for txid in full.rpc("getrawmempool")])
    buyer.caught_up()
    paid = must(lambda: (it := buyer.item(order))["state"] == "confirmed" and it["order"]["price"], "the purchase")
    left = must(lambda: [row["price"] for row in stranger.get("market/book")["asks"]], "the other offer")
    return paid == "1000000", f"the order paid {paid}, and the asks that stay open are {left}"


run(case)
