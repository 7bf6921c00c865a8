"""220 real nodes with wallets, and 14 providers (one dead, one hung) on 110 kbit/s each way, which is 100 Mbit/s for
200,000. Once all is calm, a fork of 20 empty blocks makes every wallet look its keys up. All must have their
base-coin totals again within 4 minutes. It takes 8 to 10.

CONTROL=1 makes no fork, and DEPTH=6 a shallow one. rig_fleet.py has NODES, MBIT, WATCH and LINE. LOUD=1 shows the course."""

from rig_fleet import *

DEPTH = setting("DEPTH", 20)


def reorganise(fleet):
    fleet.tip = fork(fleet.r, DEPTH)
    return 0


run(lambda r: recovery(r, reorganise, f"a fork of {DEPTH} blocks", totals=True))
