"""220 real nodes with wallets, and 14 providers (one dead, one hung) on 110 kbit/s each way, which is 100 Mbit/s for
200,000. Once all is calm, the maintainer drops the hung provider, as the manual advises. Nothing else happens.
All nodes must be synced again within 4 minutes. It takes 7 to 9.

CONTROL=1 leaves the roster alone. rig_fleet.py has NODES, MBIT, WATCH and LINE. LOUD=1 shows the course."""

from rig_fleet import *


def drop_hung_provider(fleet):
    own = fleet.nodes[0]
    with own.space:
        code, text, _ = fleet.r.cli("roster", "drop", fleet.providers[1].name, "--data-dir", own.name)
    if code:
        raise RuntimeError("roster drop: " + text)
    say(text)
    must(
        lambda: len(fleet.nodes[-1].call("GET", "/v1/providers").get("providers", [])) == 13,
        "the roster to spread",
        120,
    )
    return 0


run(lambda r: recovery(r, drop_hung_provider, "`roster drop`"))
