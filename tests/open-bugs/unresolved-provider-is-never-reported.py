"""A volunteer has gone: its server is off, and the name server says that its name does not exist. One of three monitors restarts, and all hear the other four providers.
After 75 s they must report it, so that a node which starts need not wait for it: this allows 20 s for the base-coin total."""

# Usage: SCRIPT PATH_TO_KESTREL. Needs unshare. Exit 0: right; 1: wrong; 2: the set-up broke. CONTROL=1: the server is off, and its name still resolves.
from rig_check import *

own_namespace(mounts=True)


def case(net):
    names = {f"p{i}.example" for i in range(5)}
    name_server(net, names)
    chain = Chain(time.time() - 1000)
    tip = chain.mine(chain.genesis, 60)
    *sound, gone = net.launch(chain, tip, 5, monitors=3, addresses=lambda p: [f"{p.name}.example:{p.listen}"])
    node = net.node("node")
    must(lambda: node.shows(tip), "the node")
    _, script, _ = wallet(node)
    must(lambda: node.coin_at(tip), "a total")
    node.kill(signal.SIGTERM)
    gone.kill()
    if not CONTROL:
        names.remove("p4.example")
    net.monitors[0].kill(signal.SIGTERM)
    net.monitors[0].start()
    tip = chain.mine(tip, 30, extra=[deposit(script, 5000)])
    net.set(tip)
    time.sleep(75)
    if not all(m.get("/v1/monitor").get("online") for m in net.monitors):
        raise RuntimeError("a monitor is not online")
    rows = [(r["outage"], r["uptime"] and round(r["uptime"], 2)) for r in (row(m, gone) for m in net.monitors)]
    began = time.time()
    node.start()
    must(lambda: node.shows(tip), "the node")
    synced = time.time() - began
    total = until(lambda: node.coin_at(tip), 100)
    took = time.time() - began
    return total == "5000" and took < 20, (
        f"75 s after the provider's death the monitors give (outage, uptime) {rows}. "
        f"A node that started was synced after {synced:.0f} s, and had its base-coin total after {took:.0f} s"
    )


run(case)
