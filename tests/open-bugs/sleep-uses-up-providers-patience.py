"""A wallet has waited 3 s for a provider that is rebuilding its index, and then sleeps for 125 s. On waking it must give that provider the rest of its minute
before it downloads whole blocks. CONTROL=1: it sleeps for 5 s."""

from rig_check import *
from rig_doubts import *


def case(net):
    chain = Chain(time.time() - 1000)
    tip = chain.mine(chain.genesis, 60)
    *_, odd = providers = net.launch(chain, tip, 3)
    node = net.node("node")
    must(lambda: node.shows(tip), "the node")
    wallet(node)
    must(lambda: node.coin_at(tip), "a total")
    node.kill(signal.SIGTERM)
    for _ in range(150):
        tip = chain.mine(
            tip, extra=[tx([os.urandom(36)], [(1000, b"\x00\x14" + os.urandom(20))], bytes(9000)) for _ in range(5)]
        )
    net.set(tip)
    must(lambda: all(p.shows(tip) for p in providers), "the providers")
    rebuild_index(odd, tip.height - 30, 5)
    must(lambda: odd.shows(tip), "the provider")
    node.start()
    must(lambda: node.shows(tip) and node.balance().get("coin"), "the node")
    time.sleep(3)
    before = metric(node, "received_bytes_total")
    node.pause()
    time.sleep(5 if CONTROL else 125)
    node.pause(False)
    woke = time.time()
    until(lambda: node.coin_at(tip), 30)
    took = (metric(node, "received_bytes_total") - before) / 1e6
    return (
        took < 1,
        f"in the {time.time() - woke:.0f} s after its wake the wallet downloaded {took:.1f} MB, and has {coin_words(node)}",
    )


run(case)
