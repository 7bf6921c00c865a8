"""A trader's node starts at login. Turning that on for a second data folder must leave the first alone, or say that it does not."""

# Usage: SCRIPT PATH_TO_KESTREL. Exit 0: right; 1: wrong; 2: the set-up broke. CONTROL=1: there is no second folder.
from rig_public import *

import glob


def case(r):
    r.launch()
    r.env["XDG_CONFIG_HOME"] = r.dir + "/config"
    real, practice = Bare(r, "real"), Bare(r, "practice")
    starts = lambda t: any(
        f'{r.dir}/{t.name}"' in open(file).read() for file in glob.glob(r.dir + "/config/autostart/*")
    )
    claims = lambda t: r.js("autostart", "--data-dir", t.name)["autostart"]
    ok(real, "autostart", "on")
    wrong = []
    if not (starts(real) and claims(real)):
        raise RuntimeError("no entry was made")
    if not CONTROL:
        if claims(practice):
            wrong.append("a folder that was never turned on reads as on")
        rc, said = practice.cli("autostart", "on")
        if not starts(real) and f"{r.dir}/real" not in said:
            wrong.append("turning the second on silently drops the first")
        if claims(real) != starts(real):
            wrong.append("the first then still reads as on")
    return not wrong, "; ".join(wrong) or "each folder starts as it says"


run(case)
