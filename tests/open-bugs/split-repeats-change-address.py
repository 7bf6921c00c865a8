"""A new wallet pays one change address again and again once 20 or so of its keys are unconfirmed. CONTROL=1 splits into 10 parts."""

from rig_load import *


def case(c):
    (n,) = traders(c, "trader", tokens=0, coins=(1,))
    n.post("wallet/outputs/split", asset="coin", parts=10 if CONTROL else 50)
    step(c, n)
    addresses = [o["address"] for o in n.get("wallet/outputs")["outputs"]]
    return (
        len(set(addresses)) == len(addresses),
        f"a new wallet's {len(addresses)} outputs lie on {len(set(addresses))} addresses, {max(map(addresses.count, addresses))} of them on one",
    )


run(case)
