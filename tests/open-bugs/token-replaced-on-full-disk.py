"""A node starts on a full disk with an api.token that a copy left open. A hard-linked snapshot holds the old file's room.
Commands must still reach the node. CONTROL=1 leaves the token closed."""

from rig_tools import *

own_mounts()


def case(r):
    launch(r)
    small_disk(r)
    n = Background(r, "disk/b").with_wallet()
    n.cli("stop")
    must(lambda: not n.pids(), "the stop")
    sh(r, ("" if CONTROL else "chmod -R a+rX disk/b; ") + "cp -al disk/b disk/snapshot")
    fill(r)
    n.start()
    time.sleep(5)
    got = [n.cli(word) for word in ("balance", "stop")]
    return not any(code for code, _ in got), f"balance and stop: {[(code, text[:90]) for code, text in got]}"


run(case)
