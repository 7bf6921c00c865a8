"""One of three providers freezes, lacks a block and is shut down. The other two sign that block. The node stops, and starts 30 blocks later, when a second provider is down and the third has restarted.
That no was outvoted and its branch leads by 31, so the node must sync with the honest one. CONTROL=1: the first provider is shut down before the block."""

from rig_check import *


def case(net):
    chain = Chain(time.time() - 1000)
    tip = chain.mine(chain.genesis, 60)
    a, b, frozen = net.launch(chain, tip, 3)
    node = net.node("node")
    must(lambda: node.shows(tip), "the node")
    time.sleep(3)
    frozen.full.follows = False
    if CONTROL:
        frozen.kill()
    tip = chain.mine(tip)
    a.full.set(tip)
    b.full.set(tip)
    must(lambda: node.shows(tip), "the block to win the vote")
    won = tip
    time.sleep(int(os.environ.get("LIVES", 15)))
    frozen.kill()
    time.sleep(1)
    sleeps = os.environ.get("SLEEP")
    node.pause() if sleeps else node.kill(signal.SIGTERM)
    b.kill()
    a.kill(signal.SIGTERM)
    tip = chain.mine(tip, 30)
    a.full.set(tip)
    a.start()
    must(lambda: a.shows(tip), "the provider")
    node.pause(False) if sleeps else node.start()
    began = time.time()
    good = until(lambda: node.shows(tip), 70)
    return (
        good,
        f"block {won.height} had won the vote, and the honest provider is at {tip.height}; {time.time() - began:.0f} s after its start the node is {node.brief()}; standings {node.standings()}",
    )


run(case)
