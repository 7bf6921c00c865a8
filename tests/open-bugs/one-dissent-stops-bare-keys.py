"""One of five providers rejects the newest valid block, and shows no mempool. The other four are honest and show theirs at once. The node is synced.
A payment with a new bare key must be placed. CONTROL=1: the liar shows no mempool, but rejects nothing."""

from rig_check import *


def case(net):
    chain = Chain(time.time() - 1000)
    tip = chain.mine(chain.genesis, 60)
    *honest, liar = net.launch(chain, tip, 5)
    node = net.node("node")
    must(lambda: node.shows(tip), "the node")
    _, script, _ = wallet(node)
    tip = chain.mine(tip, 8, extra=[deposit(script, 10**8) for _ in range(3)])
    net.set(tip)
    must(lambda: node.coin_at(tip) == str(3 * 10**8), "the deposits")
    payee = node.post("/v1/wallet/receive")["coin_address"]

    def lie(method, _):
        if method == "getrawmempool":
            raise Refused(-1, "no")
        if method == "submitblock" and not CONTROL:
            return "bad-txns-inputs-missingorspent"

    liar.full.hook = lie
    new = chain.mine(tip)
    [p.full.set(new) for p in honest + [liar] * CONTROL]
    must(lambda: CONTROL or node.standings()[4][2], "the dissent")
    time.sleep(3)
    began = time.time()
    while time.time() < began + 100:
        r = subprocess.run(
            [BIN, "send", payee, "0.1", "--key", "rent", "--yes", "--data-dir", node.dir],
            env=net.env,
            capture_output=True,
            text=True,
            stdin=subprocess.DEVNULL,
        )
        say(r.returncode, r.stdout, r.stderr)
        if len(node.get("/v1/wallet/history")["items"]) > 3:
            return True, f"placed after {time.time() - began:.0f} s; the node is {node.brief()}"
        time.sleep(1)
    return False, f"for {time.time() - began:.0f} s, with the node {node.brief()}: {r.stderr[-250:]}"


run(case)
