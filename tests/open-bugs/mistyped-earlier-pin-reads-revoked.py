"""`snapshot revoke` must not report success for a mistyped pin of an earlier release. CONTROL=1: the pin is right."""

from rig_tools import *


def case(r):
    issuer = launch(r)
    grow(r, 830, issuer)
    pin = release(r, "--height", 600)["pin"]
    release(r)
    typed = pin if CONTROL else pin[:-1] + "01"[pin[-1] == "0"]
    code, text, _ = r.cli("snapshot", "revoke", "--network", "launch/network.toml", "--pin", typed)
    revoked = pin in str(tomllib.load(open(r.dir + "/launch/network.toml", "rb")).get("revoked"))
    return revoked == (
        code == 0
    ), f"the release is {'' if revoked else 'not '}revoked, and the command exits {code}: {text[:90]}"


run(case)
