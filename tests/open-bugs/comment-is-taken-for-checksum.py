"""Descriptors may lack checksums and stand among notes, also notes that start with #."""

from rig_assumptions import *


def case(r):
    descriptors = r.launch().get("/v1/wallet")["descriptors"]
    node = Node(r, "w")
    names = ["Base coin", "Its change", "Tokens", "Their change", "Offers"]
    text = "".join(f"{'' if CONTROL else '# '}{name}\n{it.split('#')[0]}\n\n" for name, it in zip(names, descriptors))
    code, said = node.cli("wallet", "watch", write(r, "cold.txt", text))
    return code == 0, said[:200]


run(case)
