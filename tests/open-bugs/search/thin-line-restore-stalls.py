"""Fourteen honest providers. A laptop on a line of 0.3 Mbit/s restores a wallet from its words. The search needs about 1.3 MB,
or 35 s of that line, and gets 240 s. CONTROL=1: the same line and chain, with one provider in the roster."""

from rig_coin import *

own_namespace()
MBIT = float(os.environ.get("MBIT", 0.3))


def case(net):
    rng = random.Random(1)
    net.marks = True

    def payments(height):
        return (
            [tx([rng.randbytes(36)], [(1000, b"\x51\x20" + rng.randbytes(32)) for _ in range(600)])]
            if 240 <= height < 1920
            else []
        )

    chain = Money(time.time() - 1000, older=6000, older_txs=payments)
    tip = chain.grow(chain.genesis, 20)
    one, *others = providers = net.launch(chain, tip, 1 if CONTROL else 14, start=False)
    first, laptop = net.node("first", start=False), net.node("laptop", "--relay", "false", start=False)
    thin_downlinks(Splits(net), {laptop: MBIT})
    one.start()
    must(lambda: glob.glob(one.dir + "/index-1-1-*"), "the index", 200)
    time.sleep(2)
    for p in others:
        for name in glob.glob(one.dir + "/index-*.piece"):
            os.link(name, f"{p.dir}/{os.path.basename(name)}")
        p.start()
    must(lambda: all(p.shows(tip) for p in providers), "the providers", 120)
    first.start()
    must(lambda: first.shows(tip), "the first node")
    purse = Purse(first)
    tip = chain.grow(chain.block(tip, [chain.pay(purse)]), 2)
    net.set(tip)
    must(lambda: first.coin_at(tip), "the deposit")
    laptop.start()
    must(lambda: laptop.shows(tip), "the laptop")
    time.sleep(3)

    def received():
        return laptop.status()["traffic"]["received_bytes"]

    before, began = received(), time.time()
    if laptop.post("/v1/wallet/restore", words=purse.words, passphrase="").get("code"):
        raise RuntimeError("the restore was refused")
    total = until(lambda: time.sleep(1) or laptop.coin_at(tip), 240)
    cost = f"{time.time() - began:.0f} s and {(received() - before) / 1e6:.1f} MB"
    if total:
        return int(total) == coin_of(tip, purse), f"the restore gave a total of {total} after {cost}"
    if not all(p.shows(tip) for p in providers):
        raise RuntimeError("a provider is not current")
    return (
        False,
        f"after {cost} on a line of {MBIT} Mbit/s, the laptop is {laptop.brief()[:30]} and has no total: {coin_words(laptop)[:130]}...",
    )


run(case)
