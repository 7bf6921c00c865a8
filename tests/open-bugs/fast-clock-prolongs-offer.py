"""A seller whose clock is an hour fast makes an offer for 5 minutes, and leaves. Nobody may buy it 40 minutes and 16 blocks later."""

# Usage: SCRIPT PATH_TO_KESTREL. Exit 0: right; 1: wrong; 2: the set-up broke. CONTROL=1: the clock is right.
from rig_public import *


def case(r):
    buyer = r.launch()
    seller = Skewed(r, "seller", "+0" if CONTROL else "+1h")
    fund(r, buyer, seller, tokens=[1000])
    began = int(time.time())
    rc, said = seller.cli("sell", 100, "--for", 0.01, "--minutes", 5, "--yes")
    if "clock" in said.lower():
        return True, "the order names the wrong clock"
    if rc:
        raise RuntimeError(said)
    offer = history(seller)[0]
    must(lambda: seller.item(offer)["offer"]["end_held_by"], "the provider to hold the ending")
    mine(r, buyer, seller)
    must(lambda: book(buyer)["asks"], "the listing")
    stop(seller)
    for n in range(1, 17):
        r.rpc("setmocktime", began + 150 * n)
        mine(r, buyer)
        time.sleep(0.5)
    buyer.cli("buy", 100, "--for", 0.01, "--yes")
    time.sleep(2)
    mine(r, buyer)
    sold = [it for it in history(buyer) if it["kind"] == "buy" and it["state"] == "confirmed"]
    return not sold, "40 minutes and 16 blocks after an offer for 5 minutes, " + (
        "a buyer took all of it, and the seller had no warning" if sold else "nothing was sold"
    )


run(case)
