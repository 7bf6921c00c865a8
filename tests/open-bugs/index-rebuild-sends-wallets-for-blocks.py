"""An honest provider is away for 500 blocks, and rebuilds its index on its return, at two blocks a second. A wallet that has searched those blocks with
the other two must not download them whole. CONTROL=1: the provider keeps its index."""

from rig_check import *
from rig_doubts import *

own_namespace()


def case(net):
    net.marks = True
    chain = Chain(time.time() - 3000)
    tip = old = chain.mine(chain.genesis, 60, when=time.time() - 2000)
    *_, odd = net.launch(chain, tip, 3, start=False)
    nodes = [net.node(f"n{i}", start=False) for i in range(2)]
    splits = Splits(net)
    for h in net.hosts:
        h.start()
    must(lambda: all(h.shows(tip) for h in net.hosts), "all to sync")
    [wallet(n) for n in nodes]
    must(lambda: all(n.coin_at(tip) for n in nodes), "totals")
    splits.set(splits.around(odd))
    for _ in range(500):
        tip = chain.mine(
            tip,
            when=time.time() - 200,
            extra=[tx([os.urandom(36)], [(1000, b"\x00\x14" + os.urandom(20))], bytes(9000)) for _ in range(5)],
        )
    size = sum(len(tip.at(h).raw) for h in range(old.height + 1, tip.height + 1))
    net.set(tip)
    must(lambda: all(n.coin_at(tip) for n in nodes), "the totals without that provider", 80)
    received = lambda: [metric(n, "received_bytes_total") for n in nodes]
    before = received()
    if not CONTROL:
        rebuild_index(odd, tip.height - 30, 0.5)
    splits.set()
    must(lambda: all(n.standings()[2][0] == "current" for n in nodes), "the provider's return", 40)
    began = time.time()
    while time.time() < began + 240:
        tip = chain.mine(tip)
        net.set(tip)
        time.sleep(10)
        say([coin_words(n) for n in nodes], received(), metric(odd, "index_missing_blocks"))
        if all(n.coin_at(tip) for n in nodes):
            break
    took = [round((b - a) / 1e6, 1) for a, b in zip(before, received())]
    return (
        max(took) < size / 4e6,
        f"the 500 blocks have {size / 1e6:.1f} MB; in the {time.time() - began:.0f} s after the provider's return two idle wallets downloaded {took} MB",
    )


run(case)
