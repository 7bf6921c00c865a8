"""A seller lists an offer and stops. A fee spike drops the opening from the provider's mempool for one block, and a miner who kept it then mines it.
The offer must be listed. CONTROL=1: the provider's full node restarts with no spike."""

from rig_record import *


def case(c):
    c.launch(1, True)
    full = c.fulls[0]
    seller, buyer = [c.node(name).create() for name in ("seller", "buyer")]
    c.fund([seller, buyer], 10000, (1,))
    offer = seller.post("wallet/sell", tokens="100", price="1000000")["offer"]
    must(lambda: c.pooled(offer["outpoint"][:64]), "the opening")
    code, said, _ = seller.cli("stop")
    full.kill(signal.SIGTERM)
    full.argv += [] if CONTROL else ["-minrelaytxfee=0.0002"]
    full.start().up()
    must(lambda: full.rpc("getconnectioncount") and full.rpc("getmempoolinfo")["loaded"], "the full node")
    c.mine_only()
    buyer.caught_up()
    time.sleep(2)
    for _ in range(2):
        c.mine()
        buyer.caught_up()
        time.sleep(1)
    buyer.post("wallet/take", offer=offer["text"], dry_run=True)
    listed = until(lambda: buyer.get("market/book")["asks"], 15)
    return bool(
        listed
    ), f"the offer is mined and its text can be taken; the book {'has' if listed else 'lacks'} it; `stop` said: {said}"


run(case)
