"""While a seller is away, the provider and the other node restart together, as a change of the wire demands. The seller's offer must still be in the book."""

# Usage: SCRIPT PATH_TO_KESTREL. Exit 0: right; 1: wrong; 2: the set-up broke. CONTROL=1: only the buyer restarts.
from rig_public import *


def case(r):
    buyer = r.launch()
    seller = Trader(r, "seller")
    fund(r, buyer, seller, tokens=[1000])
    ok(seller, "sell", 100, "--for", 0.01, "--yes")
    r.confirm(history(seller)[0], buyer, seller)
    must(lambda: book(buyer)["asks"], "the listing")
    time.sleep(3)
    stop(seller)
    mine(r, buyer)
    stop(buyer)
    if not CONTROL:
        r.provider.terminate()
        r.provider.wait()
        r.start_provider()
    restart(buyer)
    for _ in range(3):
        mine(r, buyer)
    listed = until(lambda: book(buyer)["asks"], 30)
    return bool(listed), "after the restart and 3 blocks, the absent seller's standing offer is " + (
        "still listed" if listed else "gone from the book"
    )


run(case)
