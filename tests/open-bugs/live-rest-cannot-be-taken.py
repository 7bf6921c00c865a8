"""After one fill, the live rest of a sale from 12 outputs is listed for more than one swap can bring. Whoever wants all of it gets nothing.
CONTROL=1 posts a plain quote in place of the limit order."""

from rig_orders import *


def case(c):
    seller, buyer = traders(c, "seller buyer", tokens=1200)
    # An earlier quote has had the node split its stock, as it does by default.
    seller.post("market/quotes", side="sell", tokens="1200", price="24000000")
    must(lambda: c.rpc("getrawmempool"), "the split")
    settle(c, seller, buyer)
    seller.post("market/quotes/withdraw")
    rc, text, _ = seller.cli("sell", 1200, "--for", 0.12, "--live", "--yes", *([] if CONTROL else ["--rest"]))
    if rc:
        raise RuntimeError(text)
    must(lambda: rows(buyer, "asks") == [("live", 1200, 12000000)], "the row")
    buyer.post("market/buy", tokens="10", limit="100000")
    got = []
    for _ in range(2):
        settle(c, seller, buyer, blocks=3)
        time.sleep(4)
        listed = must(lambda: rows(buyer, "asks"), "the row")[0][1]
        began = time.time()
        status, v = buyer.call("market/buy", {"tokens": "2000", "limit": "20000000"})
        if status == 200:
            return True, f"the book listed {listed} KST, and the buyer got {v['tokens']}"
        got.append(f"{v['code']} after {time.time() - began:.0f} s")
    return False, f"the book lists {listed} KST of an idle maker, and two purchases got {got}: {v['message']}"


run(case)
