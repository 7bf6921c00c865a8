"""One of five providers has a frozen full node, and has lacked three blocks for 100 s. Three monitors must have reported it as behind or late,
so that a node which starts need not wait for it: this allows 20 s for the base-coin total."""

# Usage: SCRIPT PATH_TO_KESTREL. Exit 0: right; 1: wrong; 2: the set-up broke. CONTROL=1: it lacks six blocks.
from rig_check import *


def case(net):
    chain = Chain(time.time() - 1000)
    tip = chain.mine(chain.genesis, 60)
    *sound, frozen = net.launch(chain, tip, 5, monitors=3)
    node = net.node("node")
    must(lambda: node.shows(tip), "the node")
    _, script, _ = wallet(node)
    must(lambda: node.coin_at(tip), "a total")
    node.kill(signal.SIGTERM)
    frozen.full.follows = False
    tip = chain.mine(tip, 6 if CONTROL else 3, extra=[deposit(script, 5000)])
    for p in sound:
        p.full.set(tip)
    time.sleep(100)
    if not all(m.get("/v1/monitor").get("online") for m in net.monitors):
        raise RuntimeError("a monitor is not online")
    rows = [(r["standing"], r["outage"], round(r["uptime"], 2)) for r in (row(m, frozen) for m in net.monitors)]
    began = time.time()
    node.start()
    total = until(lambda: node.coin_at(tip), 100)
    took = time.time() - began
    return (
        total == "5000" and took < 20,
        f"after 100 s the monitors give (standing, outage, uptime) {rows}. A node that started had its base-coin total after {took:.0f} s",
    )


run(case)
