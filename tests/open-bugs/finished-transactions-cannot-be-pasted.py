"""An offer's two finished transactions must be read from one text, as two PSBTs are."""

from rig_assumptions import *


def case(r):
    issuer = r.launch()
    a = Trader(r, "a")
    fund(r, a, 1)
    r.confirm(issuer.send(a.addresses()["token_address"], 100), a)
    w = watcher(r, a)
    order = r.js("sell", 50, "--for", "0.1", "--yes", "--data-dir", w.name)
    signed = [Psbt(text).sign(a.words) for text in order["psbts"]]
    if CONTROL:
        files = [write(r, f"{n}.txn", it.finished() + "\n") for n, it in enumerate(signed)]
    else:
        files = [write(r, "both.txn", "".join(it.finished() + "\n" for it in signed))]
    code, said = w.cli("psbt", "submit", *files)
    return code == 0, f"{len(signed)} finished transactions in {len(files)} file(s): {said[:170]}"


run(case)
