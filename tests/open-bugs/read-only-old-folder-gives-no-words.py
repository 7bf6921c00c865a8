"""A node must give the words from a read-only disk, also if release 0.4.0 wrote the folder."""

# Usage: SCRIPT PATH_TO_KESTREL. Needs litecoind, kestrel-a42652a4 in RELEASES, and unshare for a tmpfs. CONTROL=1: the network has no release snapshot.
from rig_tools import *

own_mounts()


def case(r):
    old = earlier("a42652a4")
    issuer = launch(r, binary=old)
    grow(r, 720, issuer)
    small_disk(r)
    if not CONTROL:
        reply(
            r,
            old,
            "snapshot",
            "build",
            "--data-dir",
            "one",
            "--out",
            "launch/release.snapshot",
            "--pin-in",
            "launch/network.toml",
        )
    trader = Node(r, "disk/trader", binary=old).with_wallet()
    fund(r, issuer, trader)
    time.sleep(3)
    for node in (trader, issuer, *r.providers):
        stop(node.proc)
    sh(r, "mount -o remount,ro disk")
    trader.binary, trader.network = BIN, None
    trader.start()
    until(lambda: trader.proc.poll() is not None or trader.status(), 20)
    code, text = trader.cli("wallet", "backup", "--words")
    if trader.words in text:
        return True, "the node gives the words from the read-only folder"
    return (
        False,
        f"the node ended with {trader.proc.poll()}: {re.sub('[0-9a-f]{64}', 'HASH', trader.log().splitlines()[-1])}; `wallet backup --words` says: {text}",
    )


run(case)
