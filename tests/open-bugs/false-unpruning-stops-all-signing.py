"""A wallet has a gap, since every provider has pruned some blocks that it missed, and signs with what it has found. One of five providers then claims to have
those blocks, and answers each lookup with 12 blocks and a message full of strangers' hits. The wallet must sign again: this allows 200 s."""

# Usage: SCRIPT PATH_TO_KESTREL. Exit 0: right; 1: wrong; 2: the set-up broke. CONTROL=1: the mock leaves every call to the real, pruned provider.
from rig_peers import *


def case(net):
    chain = Chain(time.time() - 1000)
    tip = chain.mine(chain.genesis, 30)
    liar, start = launch(net, chain, tip, 5)
    start()
    node = net.node("n")
    must(lambda: node.shows(tip), "the node")
    script = wallet(node)[1]
    to = node.post("/v1/wallet/receive")["coin_address"]
    tip = chain.mine(tip, 8, extra=[deposit(script, 10**6)])
    net.set(tip)
    must(lambda: node.coin_at(tip) == "1000000", "a total")
    node.kill(signal.SIGTERM)
    tip = chain.mine(chain.mine(tip, 400), 10, extra=[deposit(script, 10**6)])
    net.set(tip)
    must(lambda: all(p.shows(tip) for p in net.providers), "the providers")
    for p in net.providers:
        p.kill(signal.SIGTERM)
        p.full.pruned = 300
        for name in os.listdir(p.dir):
            if name.startswith("index-"):
                os.remove(f"{p.dir}/{name}")
        p.start()
    must(lambda: all(p.shows(tip) for p in net.providers), "the pruned providers")
    time.sleep(3)
    node.start()

    def refusal():
        r = node.post("/v1/wallet/send", to=to, amount="5000", dry_run=True)
        return (r.get("code"), r.get("message") or r.get("reason")) if r.get("code") or not r else None

    must(
        lambda: say(coin_words(node), refusal()) or "prun" in coin_words(node) and not refusal(),
        "the wallet to sign beside its gap",
        30,
    )
    lookups = []

    def answer(link, service, body):
        if service != 0 or body[:2] != b"\2\6":
            return PASS
        r = R(body[2:])
        first, last = r.var(), r.var()
        lookups.append((first, last))
        junk = 0 if first == last else 4_700_000 // (len(var(first)) + 2)
        return b"\2\x08" + block_id(tip.at(min(last, first + 11))) + var(junk) + (var(first) + b"\0\1") * junk + b"\0"

    if not CONTROL:
        liar.answer = answer
        must(lambda: lookups, "the wallet to ask for the pruned blocks again", 60)
    time.sleep(5)
    began = time.time()
    while (last := refusal()) and time.time() < began + 200:
        say(last, coin_words(node), lookups)
        tip = chain.mine(tip)
        net.set(tip)
        time.sleep(10)
    return (
        not last,
        f"{round(time.time() - began)} s after the liar's claim, and after {len(lookups)} answers of its, a payment gets {last or 'its preview'}; the node is {node.brief()}, with {coin_words(node)}",
    )


own_namespace()
run(case)
