#!/usr/bin/env python3
"""A list whose title names KST or another unit must not be paid in base coin."""

# Usage: SCRIPT PATH_TO_KESTREL. CONTROL=1: the same titles without the remark `net`.
from rig_wallet import *


def case(r):
    r.env["KESTREL_PROVER_MB"] = "0"
    a = funded(r, r.launch(), "a", coins=(6,))
    paid = {}
    for title in (
        ("Payouts KST", "Payouts [KST] March", "Payouts (zloty)")
        if CONTROL
        else ("Payouts KST (net)", "Payouts (net [KST]) March", "Payouts (net (zloty))")
    ):
        to = coin_payee()
        open(r.dir + "/list.csv", "w").write(f"{title}\naddress,amount\n{to},1\n")
        if a.cli("send-many", "list.csv", "--yes")[0] == 0:
            must(lambda: mempool(r), "the payment")
            r.mine(1)
            settle(a)
            paid[title] = coin_of(r, [to]) / 1e8
    return not paid, f"paid in base coin: {paid}" if paid else "all three are refused"


run(case)
