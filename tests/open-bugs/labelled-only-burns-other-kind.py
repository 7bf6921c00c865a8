"""`receive --fresh --only` must use up no address of the other kind."""

from rig_wallet import *


def case(r):
    r.launch()
    shop = Trader(r, "shop")
    kinds = ["token", "coin"] * 450
    given = dict(token=0, coin=0)
    for number, kind in enumerate(sorted(kinds) if CONTROL else kinds):
        status, reply = attempt(shop, "receive", fresh=True, only=kind, label=f"Payer {number}")
        if status != 200:
            return False, f"after {given} payers: {reply['code']}: {reply['message']}"
        given[kind] += 1
    return True, f"{given} payers have their addresses"


run(case)
