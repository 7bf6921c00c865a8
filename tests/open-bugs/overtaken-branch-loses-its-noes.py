"""Four of five providers reject an invalid block, and the node hears them. The valid chain then gains two blocks. A split leaves the node with the backer, whose branch takes the lead again.
The node must not confirm that branch. CONTROL=1: the valid chain gains no block."""

from rig_check import *
from rig_doubts import *

own_namespace()


def case(net):
    net.marks = True
    chain = Chain(time.time() - 1000)
    tip = chain.mine(chain.genesis, 60)
    *honest, backer = net.launch(chain, tip, 5, start=False)
    node = net.node("node", start=False)
    splits = Splits(net)
    for h in net.hosts:
        h.start()
    must(lambda: all(h.shows(tip) for h in net.hosts), "all to sync", 120)
    time.sleep(3)
    bad = chain.mine(tip, transfers=5)
    bad.valid = False
    backer.full.follows = False
    backer.full.set(bad)
    must(lambda: [d for *_, d in node.standings()[:4]] == [1] * 4 and node.shows(tip), "four dissents")
    time.sleep(3)
    gain = int(os.environ.get("GAIN", 2))
    if not CONTROL:
        tip = chain.mine(tip, gain)
        [p.full.set(tip) for p in honest]
        must(lambda: node.shows(tip), "the valid blocks")
    time.sleep(12)
    before = node.standings()
    splits.set(splits.around(node, backer))
    began = time.time()
    bad = chain.mine(bad, gain)
    backer.full.set(bad)
    if not until(lambda: node.shows(bad), 80):
        return True, f"80 s into the split the node is {node.brief()}; {before}"
    return (
        False,
        f"{time.time() - began:.0f} s into the split the node is synced at {bad}, on the invalid block that it heard 4 of 5 providers reject, with a lead of {bad.height - tip.height}; standings before the split {before}",
    )


run(case)
