"""A trader who replaces only the program must keep the ledger of a signed release, also if a provider has left since the trader's network file."""

# Usage: SCRIPT PATH_TO_KESTREL. Needs litecoind, and kestrel-a42652a4 in RELEASES. CONTROL=1: no provider has left.
from rig_tools import *


def case(r):
    old = earlier("a42652a4")
    issuer = launch(r, ("one", "two", "gone"), old)
    grow(r, 720, issuer)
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
    trader = Node(r, "trader", binary=old)
    trader.synced()
    time.sleep(3)
    if not CONTROL:
        text = re.sub(
            r'\[\[roster.providers\]\]\nname = "gone"\n(.+\n)+', "", open(r.dir + "/launch/network.toml").read()
        )
        open(r.dir + "/launch/network.toml", "w").write(text.replace("number = 1", "number = 2"))
        reply(
            r,
            old,
            "roster",
            "sign",
            "--network",
            "launch/network.toml",
            "--key",
            "launch/maintainer.key",
            "--out",
            "roster.toml",
        )
        reply(r, old, "roster", "publish", "roster.toml", "--data-dir", "trader")
        time.sleep(4)
        stop(r.providers.pop().proc)
    attest(r)
    for node in (trader, issuer, *r.providers):
        stop(node.proc)
        node.binary = BIN
    for p in r.providers:
        p.start()
    for p in r.providers:
        p.synced()
    trader.network = None
    trader.start()
    trader.synced()
    until(lambda: trader.status()["release"] == "signed", 15)
    status = trader.status()
    applied = re.search(r"(?m)^kestrel_applied_blocks_total (\d+)", text_of(trader, "/metrics")[1])[1]
    return (
        status["release"] == "signed",
        f"every provider has signed; the node applied {applied} blocks, and its release is {status['release']}: {status['release_warning']}",
    )


run(case)
