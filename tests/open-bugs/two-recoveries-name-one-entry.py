"""Two `reattach` orders that go to the signer together must recover two entries, or the second must be refused."""

# Usage: SCRIPT PATH_TO_KESTREL. CONTROL=1: the first order is submitted before the second is made.
from rig_far import *


def case(r):
    issuer = r.launch()
    a = funded(r, issuer, "a", coins=(1, 1), tokens=(700, 500))
    block(r, [detaching(a, 700), detaching(a, 500)])
    kill(issuer)
    r.mine(101)
    w = watcher(r, a)
    kill(a)

    def prepare():
        return sign(r, w, order(w, "reattach", key_for(w, "reattach")))

    def submit(psbts):
        status, item = attempt(w, "signed", psbts=psbts)
        return status == 200 and raw(r, item["txid"]) and item

    items = [submit(prepare()), submit(prepare())] if CONTROL else [submit(it) for it in [prepare(), prepare()]]
    items = [it for it in items if it]
    r.mine(7)
    tokens = w.caught_up()["tokens"]
    say(w.cli("history")[1])
    done = [it for it in map(w.item, items) if it["state"] == "final"]
    return (
        int(tokens["detached"]) == (1200, 500, 0)[len(done)],
        f"{len(done)} recoveries read final, with fees of {[it['fee'] for it in done]}; {tokens['maturing']} KST are recovered and {tokens['detached']} still detached",
    )


run(case)
