"""An offer with an end is cancelled at once, and the seller stops. The opening is mined and the cancellation is stuck, so the offer must still end on time.
The control cancels 4 s later."""

from rig_floor import *


def mine_above(c, rate):
    c.mine_only(
        *[
            t
            for t, e in c.rpc("getrawmempool", True).items()
            if e["fees"]["base"] * 1e8 >= rate * e["vsize"] and not e["depends"]
        ]
    )


def case(c):
    seller, buyer = traders(c)
    lasts = max(c.rpc("getblockheader", c.tip())["time"] - int(time.time()), 0) + 30
    item = seller.post("wallet/sell", tokens="100", price="1000000", seconds=lasts)
    end = int(time.time()) + lasts
    opening = item["offer"]["outpoint"][:64]
    time.sleep(4 if CONTROL else float(os.environ.get("GAP", 0)))
    txid = seller.post(f"wallet/history/{item['id']}/cancel")["txid"]
    c.pooled(txid)
    c.mine_only(opening)
    seller.caught_up()
    time.sleep(3)
    stopped = seller.call("stop", {})
    say(stopped)
    seller.p.wait(30)
    if os.environ.get("RESTART"):
        for p in c.providers:
            p.kill()
            p.start()
    c.rpc("setmocktime", end + 5)
    for _ in range(14):
        mine_above(c, 8)
        [p.synced() for p in c.providers]
        time.sleep(1)
    if c.rpc("getblockheader", c.tip())["mediantime"] <= end:
        raise RuntimeError("the end has not come")
    if not c.rpc("gettxout", opening, int(item["offer"]["outpoint"][65:]), False):
        return True, "providers have ended the offer"
    listed = bool(asks(buyer, 3))
    taken = buyer.post("wallet/take", offer=item["offer"]["text"], fee_rate=20)
    c.pooled(taken["txid"])
    mine_above(c, 8)
    seller.start().caught_up()
    last = seller.item(item)
    return (
        False,
        f"14 blocks after its end a buyer took the offer (in the book: {listed}); it reads {last['state']}, {last['tokens']} KST",
    )


run(case)
