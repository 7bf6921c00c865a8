"""A standing offer is bought, and its seller then bids above that price. The buyer cancels its purchase, so the offer returns under the seller's own bid.
CONTROL=1 has the buyer cancel before the bid is made."""

from rig_record import *


def case(c):
    c.launch()
    maker, taker = [c.node(x).create() for x in ("maker", "taker")]
    c.fund([maker, taker], 10000, (1, 1))
    offer = maker.post("wallet/sell", tokens="1000", price="10000000")["offer"]
    must(lambda: c.pooled(offer["outpoint"][:64]), "the opening")
    c.mine()
    maker.caught_up()
    taker.caught_up()
    trade = lambda side, limit: until(lambda: taker.post("market/" + side, tokens="1000", limit=limit), 12, 1)
    swap = must(lambda: trade("buy", "10000000"), "the purchase")["fills"][0]["item"]
    must(lambda: c.pooled(swap["txid"]), "the swap")
    time.sleep(4)

    def undo():
        txid = taker.post(f"wallet/history/{swap['id']}/cancel")["txid"]
        must(lambda: c.pooled(txid), "the cancellation")
        for _ in range(3):
            c.mine()
            maker.caught_up()
            taker.caught_up()
            time.sleep(2)

    if CONTROL:
        undo()
    post = lambda: maker.call("market/quotes", dict(side="buy", tokens="1000", price="12000000", fee_budget="0"))
    # The bid is refused until the seller has heard that its offer is taken.
    status, bid = post() if CONTROL else must(lambda: (reply := post())[0] == 200 and reply, "the bid")
    if not CONTROL:
        undo()
    bought = trade("buy", "10000000")
    sold = bought and trade("sell", "12000000")
    return (
        not sold,
        f"the bid got {status} {bid.get('code', '')}; the taker bought for {bought and bought['price']} and sold back for {sold and sold['price']}",
    )


run(case)
