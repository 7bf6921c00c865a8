"""Release 5b2e521 has called a true snapshot false. The trader upgrades, and starts once before the provider has signed that snapshot.
Its node must still start when it is given the signed network file."""

# Usage: OLD_KESTREL=PATH SCRIPT PATH_TO_KESTREL. Needs litecoind. CONTROL=1: the trader's first start already has the signed file.
import os
from rig_operator import *


def case(r):
    if not OLD:
        raise RuntimeError("OLD_KESTREL is not set")
    new = rig.BIN
    rig.BIN = OLD
    issuer = r.launch()
    grow(r, 750, issuer)
    stop(issuer.proc)
    rig.BIN = new
    pin = release(r, "v2")["pin"]
    n = Node(r, "n", "--verify-release", network="v2/network.toml", binary=OLD)
    must(
        lambda: n.proc.poll() is not None and os.path.exists(f"{r.dir}/n/audit-{pin}.verdict"),
        "the old node's verdict",
        90,
    )
    stop(r.provider)
    r.start_provider()
    n.binary, n.flags = None, ()
    if not CONTROL:
        n.start()
        n.synced()
        stop(n.proc)
    sign(r, "v2/network.toml")
    r.js(
        "snapshot",
        "verify",
        "v2/release.snapshot",
        "--network",
        "v2/network.toml",
        "--data-dir",
        "audit",
        "--reproduce",
    )
    runs = []
    for _ in range(2):
        n.start()
        until(lambda: n.proc.poll() is not None or n.at_tip(1), 20)
        runs.append(bool(n.at_tip(1)))
        last = n.log().splitlines()[-1]
        stop(n.proc)
    return all(runs), f"this release reproduces the snapshot; with the signed file {sum(runs)} of 2 starts work" + (
        "" if all(runs) else ": " + re.sub(r"[0-9a-f]{64}", "PIN", last)
    )


run(case)
