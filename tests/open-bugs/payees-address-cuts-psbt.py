"""The signer and the node must read every PSBT that the node gives out."""

from rig_wallet import *


def case(r):
    issuer = r.launch()
    a = funded(r, issuer, "a", tokens=())
    w = watcher(r, a)
    kill(a)
    odd = segwit("rltc", ((b"qsbt" if CONTROL else b"psbt") + b"\xff\0\0") * 3 + os.urandom(11))
    unsigned = order(
        w, "send-many", payees=[dict(to=to, amount="100000") for to in [coin_payee() for _ in range(50)] + [odd]]
    )
    try:
        item = order(w, "signed", psbts=sign(r, w, unsigned))
    except RuntimeError as refusal:
        if "cut short" in str(refusal):
            return False, f"the node's own PSBT for 51 payees is refused: {refusal}"
        raise
    return True, f"the list is {item['state']}"


run(case)
