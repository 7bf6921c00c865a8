"""rig_record with two funded traders, and a full node whose least fee rate can be changed."""

from rig_record import *


def traders(c, providers=2):
    c.launch(providers)
    nodes = [c.node(name).create() for name in ("seller", "buyer")]
    for n in nodes:
        n.caught_up()
    c.fund(nodes, 10000, (1, 1, 1))
    c.mine(7)
    for n in nodes:
        n.caught_up()
    return nodes


def floor(c, rate):
    """Stands for a fee spike: the mempool drops and refuses all that pays less than `rate` a virtual byte."""
    m = c.miner
    m.kill(signal.SIGTERM)
    m.argv = [a for a in m.argv if "minrelay" not in a] + [f"-minrelaytxfee={rate / 1e5:.8f}"]
    m.start().up()
    until(lambda: c.rpc("loadwallet", "miner"), 3)


def asks(n, seconds=6):
    n.caught_up()
    return until(lambda: n.get("market/book")["asks"], seconds) or []
