"""Of five providers, one has long been frozen and three monitors say so. Another is current and has signed the common commitment, but answers no lookup, since
its full node hangs in `estimatesmartfee`. A node that starts must have a helper answer for that one after a second: this allows 15 s for the base-coin total."""

# Usage: SCRIPT PATH_TO_KESTREL. Exit 0: right; 1: wrong; 2: the set-up broke. CONTROL=1: no provider is frozen.
from rig_check import *


def case(net):
    chain = Chain(time.time() - 1000)
    tip = chain.mine(chain.genesis, 60)
    *_, mute, frozen = providers = net.launch(chain, tip, 5, monitors=3)
    nodes = [net.node(f"n{i}") for i in range(4)]
    must(lambda: all(n.shows(tip) for n in nodes), "the nodes")
    scripts = [wallet(n)[1] for n in nodes]
    must(lambda: all(n.coin_at(tip) for n in nodes), "totals")
    moving = providers if CONTROL else providers[:-1]
    frozen.full.follows = False
    tip = chain.mine(tip, 10)
    [p.full.set(tip) for p in moving]
    must(lambda: all(n.coin_at(tip) for n in nodes), "totals", 90)
    for n in nodes:
        n.kill(signal.SIGTERM)
    tip = chain.mine(chain.mine(tip, 1, extra=[deposit(s, 5000) for s in scripts]), 60)
    [p.full.set(tip) for p in moving]
    must(lambda: all(p.shows(tip) for p in moving), "the providers")
    time.sleep(12)
    must(
        lambda: CONTROL or all((row(m, frozen).get("outage_s") or 0) > 62 for m in net.monitors),
        "the monitors' reports",
        100,
    )
    hung = threading.Event()
    mute.full.hook = lambda method, _: (hung.set() or time.sleep(200)) if method == "estimatesmartfee" else None
    must(hung.is_set, "the full node to hang")
    began, took = time.time(), {}
    for n in nodes:
        n.start()

    def wait(n):
        until(lambda: n.coin_at(tip) == "5000", 80)
        took[n.name] = round(time.time() - began)

    threads = [threading.Thread(target=wait, args=(n,)) for n in nodes]
    [t.start() for t in threads]
    time.sleep(3)
    early = coin_words(nodes[0])
    [t.join() for t in threads]
    return (
        max(took.values()) < 15,
        f"four nodes had their base-coin totals {sorted(took.values())} s after their starts. After 3 s the first had: {early}",
    )


run(case)
