"""A known limit that the record shows: with two of four providers paused, fast blocks keep a node unsynced. CONTROL=1 pauses none."""

from rig_load import *


def case(c):
    node = c.launch(4, monitors=3)
    codes = []
    for p in c.providers[: 0 if CONTROL else 2]:
        p.pause()
    for n in range(30):
        c.mine()
        time.sleep(2)
        if n >= 10:
            codes.append(node.get("status")["code"])
    bad = [code for code in codes if code != "current"]
    return (
        len(bad) < 3,
        f"with a block every 2 s and at least two honest providers in reach, {len(bad)} of {len(codes)} answers were {sorted(set(bad))}",
    )


run(case)
