"""A trader who has replaced only the program, as the changelog allows, must not be told that this very release is a later one."""

# Usage: SCRIPT PATH_TO_KESTREL. Needs litecoind, and kestrel-a42652a4 in RELEASES. CONTROL=1: the trader also names the signed network file.
from rig_tools import *


def case(r):
    old = earlier("a42652a4")
    issuer = launch(r, binary=old)
    (one,) = r.providers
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
    attest(r)
    for node in (trader, issuer, one):
        stop(node.proc)
        node.binary = BIN
    if not CONTROL:
        trader.network = None
    one.start()
    one.synced()
    trader.start()
    must(lambda: trader.status()["release"] == "signed", "the signatures")
    version = trader.synced()["version"]

    os.mkdir(r.dir + "/dist")
    open(f"{r.dir}/dist/kestrel-{version}-x86_64.tar.gz", "w").write("package")
    number = r.js("release", "sign", "dist")["version"]
    r.js("release", "publish", "dist", "--data-dir", "trader")
    stop(trader.proc)
    trader.start()
    status = trader.synced()
    return (
        not status["update"],
        f"the node runs program {version} on the {status['release']} snapshot of release {number}; its `update` is {status['update']}, and `release version` says {trader.cli('release', 'version')[1]}",
    )


run(case)
