"""A provider with `--history-mb 0` must attest a release that is 110 blocks deep. CONTROL=1: it has the default history."""

from rig_tools import *


def case(r):
    issuer = launch(r, ("one", "two"))
    one, two = r.providers
    stop(two.proc)
    two.flags = () if CONTROL else ("--history-mb", "0")
    two.start()
    two.synced()
    grow(r, 760, issuer)
    time.sleep(5)
    r.js(
        "snapshot",
        "build",
        "--data-dir",
        "one",
        "--out",
        "launch/release.snapshot",
        "--pin-in",
        "launch/network.toml",
        "--height",
        650,
    )
    code, text = two.cli("provider", "attest", "launch/network.toml")
    return (
        code == 0,
        f"the provider is synced at {two.status()['block']['height']}, and `attest` exits {code}: {text[:120]}",
    )


run(case)
