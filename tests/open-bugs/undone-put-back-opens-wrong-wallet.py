"""A saved folder that is put back to undo a wrong copy must open. CONTROL=1: no wrong copy."""

from rig_tools import *


def case(r):
    i = launch(r)
    a = Node(r, "a").with_wallet()
    fund(r, i, a)
    stop(Node(r, "b").with_wallet().proc)
    for d in range(20):
        stop(a.proc)
        a.start()
        a.caught_up()
        a.post("/v1/wallet/receive", fresh=True)
    stop(a.proc)
    sh(r, "cp -a a saved; " + ("" if CONTROL else "cp -a b/. a; ") + "cp -a --update=none saved/. a || cp -an saved/. a")
    a.start()
    a.synced()
    if "two journals" in (attempt(a.balance)[1] or ""):
        return True, "refused"
    got = a.caught_up()["tokens"]["total"]
    return got == "1000", f"{got} KST of 1000"


run(case)
