"""One honest provider of three is rebuilding its index. A wallet whose 1,500 blocks that provider had all answered for runs a rescan.
It must not download its past whole. CONTROL=1: the provider keeps its index."""

from rig_check import *
from rig_doubts import *


def case(net):
    chain = Chain(time.time() - 3000)
    tip = chain.genesis
    for _ in range(1500):
        tip = chain.mine(
            tip,
            when=time.time() - 400,
            extra=[tx([os.urandom(36)], [(1000, b"\x00\x14" + os.urandom(20))], bytes(9000))],
        )
    *_, odd = providers = net.launch(chain, tip, 3)
    must(lambda: all(metric(p, "index_missing_blocks") == 0 for p in providers), "the indexes")
    node = net.node("node")
    must(lambda: node.shows(tip), "the node")
    node.post("/v1/wallet/restore", words="abandon " * 11 + "about", passphrase="")
    must(lambda: node.coin_at(tip), "a total")
    if not CONTROL:
        rebuild_index(odd, tip.height - 30, 1)
        must(lambda: odd.shows(tip), "the provider")
    tip = chain.mine(tip)
    net.set(tip)
    must(lambda: node.coin_at(tip), "the next total")
    before = metric(node, "received_bytes_total")
    node.post("/v1/wallet/rescan")
    began = time.time()
    time.sleep(2)
    until(lambda: time.sleep(1) or node.coin_at(tip), 270)
    size, took = (
        sum(len(b.raw) for b in chain.blocks.values()) / 1e6,
        (metric(node, "received_bytes_total") - before) / 1e6,
    )
    return (
        took < size / 4,
        f"the chain has {size:.1f} MB; in {time.time() - began:.0f} s the rescan downloaded {took:.1f} MB, and has {coin_words(node)}",
    )


run(case)
