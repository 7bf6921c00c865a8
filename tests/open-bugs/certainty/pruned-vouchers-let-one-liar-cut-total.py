"""Three providers. One leaves a block's deposits out of its index. The other two are honest, up and heard, and have true indexes, but their full nodes have
pruned that block. A desk wakes. No total, and no `final_to`, may pass the hidden block without the deposits.
EXAMPLES names the folder of credit.py. CONTROL=1: nobody prunes. ONE_DOWN=1: one honest provider is pruned, and the other has everything and is down.
NO_INDEX=1: the pruned ones have no index of that block either."""

from rig_liar import *


def case(net):
    chain = Chain(time.time() - 1000)
    tip = chain.mine(chain.genesis, 60)
    liar, pruned, third = providers = net.launch(chain, tip, 3)
    node = net.node("node")
    must(lambda: node.shows(tip), "the node")
    open_desk(node)
    script = script_of(customer(node, 7)["coin_address"])
    own = script_of(node.post("/v1/wallet/receive")["coin_address"])
    token = cli(node, "access", "receive", "credit")[1]
    empty = chain.mine(chain.mine(tip, extra=[deposit(script, 10**8)]), transfers=0)
    net.set(empty)
    must(lambda: node.coin_at(empty) and os.path.exists(piece_file(liar, empty)), "the first deposit")
    node.kill(signal.SIGTERM)
    hidden = chain.mine(empty, transfers=0, extra=[deposit(script, 5 * 10**8), deposit(own, 2 * 10**8)])
    tip = chain.mine(hidden, 22)
    liar.kill(signal.SIGTERM)
    forge(liar, hidden, empty)
    liar.full.set(tip)
    liar.start()
    net.set(tip)
    must(lambda: all(p.shows(tip) for p in providers), "the providers")
    time.sleep(3)
    both = not os.environ.get("ONE_DOWN")
    if not CONTROL:
        for p in [pruned, third] if both else [pruned]:
            p.kill(signal.SIGTERM)
            p.full.pruned = hidden.height + 3
            for name in glob.glob(p.dir + "/index-*") * bool(os.environ.get("NO_INDEX")):
                os.remove(name)
            p.start()
            must(lambda: p.shows(tip), "the pruned provider")

    def refuse(method, params):
        if method == "getblock" and params[0] == hidden.hash:
            raise Refused(-5, "Block not found")

    liar.kill(signal.SIGTERM)
    liar.full.hook = refuse
    liar.start()
    must(lambda: liar.shows(tip), "the liar")
    time.sleep(3)
    if not both:
        third.kill()
    node.start()
    must(lambda: node.shows(tip), "the node", 90)
    began = time.time()
    total = until(lambda: node.coin_at(tip), 100)
    took = time.time() - began
    b, page = node.balance(), feed(node)
    say(b, page)
    code, said = credit(node, token)
    status, text = text_of(node, "/v1/wallet/history.csv")
    has_all = h2(hidden.txs[1])[::-1].hex() in text or ",cut," in text or status != 200
    is_cut = (page["final_to"] or 0) >= hidden.height and len(page["deposits"]) < 3
    return total in (None, "200000000") and not is_cut and has_all, (
        f"after {took:.0f} s, for a true total of 200000000 at {tip.height}: {coin_words(node)}, unheard_providers {b['coin']['unheard_providers']}; the feed has final_to "
        f"{page['final_to']}, incomplete {page['incomplete']!r} and {len(page['deposits'])} of 3 rows; credit.py exits {code} with `{said}` for 600000000; the CSV is {'right, cut or refused' if has_all else 'whole and lacks them'}"
    )


run(case)
