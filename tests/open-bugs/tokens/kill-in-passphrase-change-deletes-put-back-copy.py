"""W54, S22, O6: the owner copies the data folder, and changes the passphrase. The node is killed in that, so the owner moves the copy back.
The node opens the wallet under the new passphrase, and deletes the copy's files. CONTROL=1: the node is killed just after the change."""

from rig_tools import *


def case(r):
    launch(r)
    n = Node(r, "trader").with_wallet(passphrase="old")
    stop(n.proc)
    sh(r, "cp -a trader saved")
    saved = [it for it in os.listdir(r.dir + "/saved") if it.endswith((".journal", ".mirror"))]
    n.start()
    n.caught_up()
    time.sleep(1)
    calls = "rename,renameat,renameat2"  # The first is that of the marker, after the new segment is written.
    if not CONTROL:
        tracer = r.spawn(
            "strace",
            [
                "strace",
                "-f",
                "-qq",
                "-p",
                str(n.proc.pid),
                "-e",
                "trace=" + calls,
                "-e",
                f"inject={calls}:signal=KILL:when=1",
            ],
        )
        time.sleep(1)
    code, text = n.cli("wallet", "passphrase", env={"KESTREL_PASSPHRASE": "old", "KESTREL_NEW_PASSPHRASE": "forgotten"})
    if bool(code) == CONTROL:
        raise RuntimeError(text)
    if not CONTROL:
        stop(tracer, signal.SIGKILL)
        say(open(r.dir + "/strace.log").read()[-600:])
    stop(n.proc, signal.SIGKILL)
    sh(r, "mv saved/* trader/")
    n.start()
    n.synced()
    attempt(lambda: n.get("/v1/wallet"))
    time.sleep(2)
    stop(n.proc)
    n.start()
    n.synced()
    attempt(lambda: n.get("/v1/wallet"))
    time.sleep(2)
    code, text = n.cli("wallet", "backup", "--words", env={"KESTREL_PASSPHRASE": "old"})
    if not code:
        return True, "the copy that was put back opens with its passphrase"
    left = [it for it in os.listdir(r.dir + "/trader") if it.startswith(tuple(saved))]
    return (
        bool(left),
        f"the copy that was put back does not open with its passphrase ({text}); of its files {sorted(saved)} the node has kept {left}",
    )


run(case)
