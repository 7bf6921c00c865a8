"""A `snapshot build` that fails because it cannot write the network file must leave the signed snapshot in place."""

# Usage: SCRIPT PATH_TO_KESTREL. CONTROL=1: the network file's disk has room.
from rig_tools import *

own_mounts()


def case(r):
    launch(r)
    grow(r, 830)
    release(r, "--height", 600)
    small_disk(r, size="1m")
    sh(r, "cp launch/network.toml disk")
    if not CONTROL:
        fill(r)
    code, said, _ = r.cli(
        "snapshot",
        "build",
        "--data-dir",
        "one",
        "--height",
        700,
        "--out",
        "launch/release.snapshot",
        "--pin-in",
        "disk/network.toml",
    )
    bad, verdict, _ = r.cli("snapshot", "verify", "launch/release.snapshot", "--network", "disk/network.toml")
    return not bad, f"the build exits {code} ({said[-200:]}); `snapshot verify` then says: {verdict}"


run(case)
