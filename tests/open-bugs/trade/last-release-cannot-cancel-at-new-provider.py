"""Providers are upgraded first, as the changelogs say. A trader on 0.7.0 makes two payments, the second from the first's change, and
cancels the first. It must be cancelled, as it is at a provider of 0.7.0. CONTROL=1: there is no second payment. RELEASES names the builds' folder."""

import rig
from rig_outside import *


def case(r):
    issuer = r.launch()
    rig.BIN = os.environ["RELEASES"] + "/kestrel-73fd7b9c"
    t = Trader(r, "trader")
    fund(r, issuer, t)
    sent = [t.send(r.rpc("getnewaddress"), 1000000, fee_rate=2) for _ in range(1 if CONTROL else 2)]
    must(lambda: sent[-1]["txid"] in r.rpc("getrawmempool"), "the payments")
    rc, _ = t.cli("cancel", sent[0]["id"], "--yes", "--fee-rate", 30)
    time.sleep(4)
    refusal = t.item(sent[0])["refusal"]
    mine(r, t)
    state = t.item(sent[0])["state"]
    return (
        state == "cancelled",
        f"`cancel` exits {rc}; refusal: {refusal and refusal['reason']}; the payment reads {state}",
    )


run(case)
