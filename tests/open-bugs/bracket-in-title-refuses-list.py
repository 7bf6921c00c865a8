#!/usr/bin/env python3
"""A list whose title has a month, a remark or the right unit in brackets was paid by 0.5.0."""

# Usage: SCRIPT PATH_TO_KESTREL. CONTROL=1: the same titles with no brackets.
from rig_wallet import *


def case(r):
    r.env["KESTREL_PROVER_MB"] = "0"
    a = funded(r, r.launch(), "a", coins=(6,))
    bad = {}
    for title in ("Payroll (March)", "Payroll [final]", "Payouts (in LTC)", "Payouts (whole coins)"):
        if CONTROL:
            title = title.translate(dict.fromkeys(b"()[]"))
        open(r.dir + "/list.csv", "w").write(f"{title}\naddress,amount\n{coin_payee()},0.1\n")
        rc, text = a.cli("send-many", "list.csv", "--yes")
        if rc:
            bad[title] = text
    return not bad, f"refused: {list(bad)}: {list(bad.values())[-1]}" if bad else "all four lists are paid"


run(case)
