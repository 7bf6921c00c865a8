"""A PSBT that names no signature type leaves it to the signer, so SIGHASH_ALL must then be taken."""

from rig_assumptions import *


def case(r):
    r.launch()
    a = Trader(r, "a")
    fund(r, a, 1)
    w = watcher(r, a)
    psbt = Psbt(w.send(r.miner, 10**7)["psbts"][0])
    named = b"\3" in psbt.fields[0]
    psbt.sign(a.words, usual=0 if CONTROL else 1)
    if not r.rpc("testmempoolaccept", [psbt.finished()])[0]["allowed"]:
        raise RuntimeError("the full node refuses the signature")
    code, said = w.cli("psbt", "submit", write(r, "signed.psbt", psbt.text()))
    return (
        code == 0,
        f"the PSBT names {'a' if named else 'no'} type, the full node would take the result, and Kestrel says: {said[:150]}",
    )


run(case)
