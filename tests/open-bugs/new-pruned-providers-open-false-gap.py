"""A wallet has searched every block with its provider. While its node is off, the roster changes to two other providers, whose full nodes keep the last 300 blocks.
No block is missing, so the wallet must still give its base-coin total. This allows 90 s."""

# Usage: SCRIPT PATH_TO_KESTREL. Exit 0: right; 1: wrong; 2: the set-up broke. CONTROL=1: the first provider stays listed, and is pruned just as far.
from rig_check import *


def case(net):
    chain = Chain(time.time() - 1000)
    tip = chain.mine(chain.genesis, 60)
    first, *later = providers = net.launch(chain, tip, 3, start=False)
    path = net.dir + "/network.toml"
    head, *rows = open(path).read().split("[[roster.providers]]")

    def roster(number, rows):
        open(path, "w").write("[[roster.providers]]".join([head.replace("number=1", f"number={number}"), *rows]))

    roster(1, rows[:1])
    first.start()
    node = net.node("node")
    must(lambda: node.shows(tip), "the node")
    _, script, _ = wallet(node)
    tip = chain.mine(tip, 500, extra=[deposit(script, 5000)])
    net.set(tip)
    must(lambda: node.coin_at(tip) == "5000", "the total")
    searched = tip.height
    node.kill(signal.SIGTERM)
    first.kill(signal.SIGTERM)
    listed = providers if CONTROL else later
    roster(2, rows if CONTROL else rows[1:])
    for p in listed:
        p.start()
    must(lambda: all(p.shows(tip) for p in listed), "the new providers")
    time.sleep(3)
    for p in listed:
        p.full.pruned = tip.height - 300
    time.sleep(12)
    node.start()
    for _ in range(3):
        tip = chain.mine(tip)
        net.set(tip)
        must(lambda: node.shows(tip), "the node")
        if until(lambda: node.coin_at(tip) == "5000", 30):
            return True, f"the node has {coin_words(node)}"
    node.post("/v1/wallet/rescan")
    time.sleep(5)
    return (
        False,
        f"the wallet had searched every block up to {searched}. 90 s after its next start, and after a rescan, it has {coin_words(node)}",
    )


run(case)
