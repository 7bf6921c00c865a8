"""One of three providers is out of a wallet's reach for 1,100 blocks, and returns with an index that it never finishes. The other two answer everything.
The base-coin total, which was current, must be so again within 250 s, which is more than all the wallet's waits together. CONTROL=1: it returns with its index."""

from rig_check import *
from rig_doubts import *

own_namespace()


def case(net):
    net.marks = True
    chain = Chain(time.time() - 3000)
    tip = chain.mine(chain.genesis, 60, when=time.time() - 2000)
    *_, odd = net.launch(chain, tip, 3, start=False)
    node = net.node("node", start=False)
    splits = Splits(net)
    for h in net.hosts:
        h.start()
    must(lambda: all(h.shows(tip) for h in net.hosts), "all to sync")
    script = wallet(node)[1]
    must(lambda: node.coin_at(tip), "a total")
    splits.set(splits.around(odd))
    tip = chain.mine(chain.mine(tip, 1099, when=time.time() - 1000, extra=[deposit(script, 5000)]))
    net.set(tip)
    must(lambda: node.coin_at(tip) == "5000", "the total without that provider", 80)
    before = coin_words(node)
    if not CONTROL:
        rebuild_index(odd, tip.height - 30, 3)
    splits.set()
    must(lambda: node.standings()[2][0] == "current", "the provider's return", 40)
    began = time.time()
    while time.time() < began + 250:
        tip = chain.mine(tip)
        net.set(tip)
        time.sleep(10)
        say(coin_words(node), node.standings(), metric(odd, "index_missing_blocks"))
        if node.coin_at(tip) == "5000":
            return True, f"{time.time() - began:.0f} s after the return: {coin_words(node)}"
    return False, f"before the return: {before}; 250 s after it, at block {tip.height}: {coin_words(node)}"


run(case)
