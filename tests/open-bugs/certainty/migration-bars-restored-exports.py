"""Three honest providers. A trader that never had deposit addresses is paid 500 KST outside its rings, and runs `kestrel wallet migrate`, as its balance asks.
It is later restored from words. Its history must be whole and its CSV given, at the latest after the `deposits open 1` that a refusal asks for.
CONTROL=1: the payment is inside the rings, and some of it is sent."""

from rig_liar import *


def case(net):
    chain = Chain(time.time() - 1000)
    tip = chain.mine(chain.genesis, 20, transfers=0)
    providers = net.launch(chain, tip, 3)
    sent = mempool(providers)
    maker, first, copy = map(net.node, ("maker", "first", "copy"))
    must(lambda: maker.shows(tip) and first.shows(tip), "the nodes")
    words, own, _ = wallet(maker)
    far = derive(maker.get("/v1/wallet")["descriptors"][2], 3 if CONTROL else 3000)
    maker.kill()

    def mine(count, *txs):
        nonlocal tip
        tip = chain.mine(chain.mine(tip, transfers=0, extra=txs), count - 1, transfers=0)
        net.set(tip)

    mine(
        7,
        marked([chain.issue + bytes(4)], [(546, far), (546, OWNERS[0])], b"\1\1\0" + varint(500)),
        deposit(own, 10**8),
    )
    must(lambda: first.shows(tip), "the node")
    first.post("/v1/wallet/restore", words=words, passphrase="")
    must(lambda: first.coin_at(tip), "a total")
    time.sleep(3)
    must(lambda: first.coin_at(tip), "a total")
    say(first.balance())
    item = keyed(first, "send", to=ADDRESSES[1], amount="70") if CONTROL else keyed(first, "migrate")
    if "code" in item:
        raise RuntimeError(str(item))
    raw = must(lambda: [it[0] for it in sent if h2(it[0])[::-1].hex() == item["txid"]], "the order")[0]
    mine(8, raw)
    must(lambda: first.coin_at(tip), "a total")
    say(first.balance(), text_of(first, "/v1/wallet/history.csv"))
    must(lambda: copy.shows(tip), "the copy")
    copy.post("/v1/wallet/restore", words=words, passphrase="")
    csv = lambda: text_of(copy, "/v1/wallet/history.csv")
    until(lambda: csv()[0] == 200, 20)
    before = csv()
    say(before, copy.balance())
    if before[0] != 200:
        copy.post("/v1/wallet/deposits/open", count=1)
        must(lambda: copy.get("/v1/wallet").get("rescanning_from", 0) is None, "the search")
        mine(7)
        must(lambda: copy.shows(tip), "the copy")
        until(lambda: csv()[0] == 200, 20)
    after = csv()
    say(after, feed(copy))
    return (
        after[0] == 200,
        f"the restored copy has {coin_words(copy)}; its CSV gives {before[0]}, and at the end {after[0]} {after[1][:260] * (after[0] != 200)}; the feed's final_to is {feed(copy).get('final_to')}",
    )


run(case)
