"""A wallet of an earlier release must export no descriptors from which Sparrow derives other addresses."""

# Usage: SCRIPT PATH_TO_KESTREL. Needs litecoind, and kestrel-a42652a4 in RELEASES. CONTROL=1: the wallet is unlocked once.
from rig_tools import *


def case(r):
    old, passphrase = earlier("a42652a4"), "correct horse"
    launch(r, binary=old)
    trader = Node(r, "trader", binary=old)
    trader.with_wallet(passphrase=passphrase)
    stop(trader.proc)
    trader.binary = BIN
    trader.start()
    must(lambda: trader.get("/v1/wallet")["descriptor_range"], "the wallet")
    if CONTROL:
        trader.post("/v1/wallet/unlock", passphrase=passphrase)
    printed = str(trader.cli("wallet", "descriptors"))
    return (
        "tr(" not in printed or "/0/*)" in printed,
        f"the command gives {printed[:70]}",
    )


run(case)
