"""A new block that leaves a payment unmined must not make its bump's PSBT stale."""

from rig_wallet import *


def case(r):
    issuer = r.launch()
    a = funded(r, issuer, "a", tokens=())
    w = watcher(r, a)
    kill(a)
    parent, payment = (
        order(w, "signed", psbts=sign(r, w, order(w, "send", to=coin_payee(), amount="100000", fee_rate=rate)))
        for rate in (2, 10)
    )
    tx = raw(r, parent["txid"])
    raw(r, payment["txid"])
    signed = sign(r, w, bump(w, payment, fee_rate=15))
    block(r, [] if CONTROL else [tx])
    settle(w)
    is_valid = r.rpc("testmempoolaccept", [finished(signed[0])])[0]["allowed"]
    if not is_valid:
        raise RuntimeError("the full node would refuse the bump")
    status, reply = attempt(w, "signed", psbts=signed)
    return (
        status == 200,
        f"the full node would take the signed bump, and the wallet replies {status} {reply.get('message') or reply['state']}",
    )


run(case)
