"""`kestrel open` and `kestrel start` must reach the wallet while its disk is full or read-only, as `kestrel node` does."""

# Usage: SCRIPT PATH_TO_KESTREL. Needs litecoind, and unshare for a small tmpfs. CONTROL=1: the disk stays sound.
from rig_tools import *

own_mounts()


def case(r):
    launch(r)
    small_disk(r)
    os.mkdir(r.dir + "/bin")
    r.env["PATH"] = f"{r.dir}/bin:{r.env['PATH']}"
    open(r.dir + "/bin/xdg-open", "w").write('#!/bin/sh\ntouch "$HOME/opened"\n')
    os.chmod(r.dir + "/bin/xdg-open", 0o755)
    trader = Background(r, "disk/trader").with_wallet()
    time.sleep(3)
    faults = []

    def opens():
        sh(r, "rm -f opened")
        code, text = trader.cli("open")
        return until(lambda: os.path.exists(r.dir + "/opened"), 3) and not code, text.splitlines()[-1]

    if not opens()[0]:
        raise RuntimeError("the stand-in for a browser was not called")

    if not CONTROL:
        fill(r)
    good, text = opens()
    if not good:
        faults.append(f"on a full disk `open` shows no page ({text})")
    make_room(r)
    trader.cli("stop")
    if not CONTROL:
        must(lambda: sh(r, "mount -o remount,ro disk") == "", "the read-only disk", 5)
    code, text = trader.cli("start")
    if trader.words not in trader.cli("wallet", "backup", "--words")[1]:
        faults.append(f"on a read-only disk `start` starts no node, so the words can't be had ({text})")
    return not faults, "; ".join(faults) or "the page opens, and the node starts and gives the words"


run(case)
