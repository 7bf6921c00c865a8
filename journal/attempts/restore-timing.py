"""Times a restore from words on real nodes. Usage: restore-timing.py OLD NEW, which take turns."""

import os
import sys
import time

sys.path.insert(0, os.path.dirname(__file__) + "/../../tests/open-bugs")
import rig


def cpu(node):
    fields = open(f"/proc/{node.proc.pid}/stat").read().split()
    return (int(fields[13]) + int(fields[14])) / 100


def measure(binary, names):
    rig.BIN, lab = os.path.abspath(binary), rig.Rig()
    try:
        issuer = lab.launch()
        for name in names:
            node = rig.Trader.__new__(rig.Trader)
            node.rig, node.name, node.api, node.listen = lab, name, rig.port(), rig.port()
            node.start()
            rig.must(lambda: node.get("/v1/status")["state"] == "synced", "a sync")
            start, before = time.monotonic(), cpu(node)
            node.post("/v1/wallet/restore", words=issuer.words, passphrase="")
            call, used = time.monotonic() - start, cpu(node) - before
            assert node.caught_up()["tokens"]["total"] == issuer.balance()["tokens"]["total"] == "1000000"
            print(f"{binary}: the call {call:.2f} s, CPU {used:.2f} s", flush=True)
    finally:
        lab.close()


for binary in sys.argv[1:3] * 3:
    measure(binary, ["a", "b"])
