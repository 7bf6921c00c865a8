"""Fourteen honest providers and six honest relays. A laptop on a line of 1 Mbit/s starts after 2,000 blocks, each with the 1,833
taproot scripts of the manual's full block. It needs 4.7 MB, or 40 s of that line, and gets 240 s. CONTROL=1: a line of 5 Mbit/s."""

from rig_coin import *

own_namespace()
MBIT = float(os.environ.get("MBIT", 5 if CONTROL else 1))


def crowd(chain):
    raw = tx([chain.rng.randbytes(36)], [(1000, b"\x51\x20" + chain.rng.randbytes(32)) for _ in range(1833)])
    return dict(raw=raw, ins=[], outs={}, who=set())


def case(net):
    net.marks = True
    chain = Money(time.time() - 1000)
    tip = chain.grow(chain.genesis, 237)
    one, *others = providers = net.launch(chain, tip, int(os.environ.get("PROVIDERS", 14)), start=False)
    relays = [net.node(f"relay{i}", start=False) for i in range(int(os.environ.get("RELAYS", 6)))]
    laptop = net.node("laptop", "--relay", "false", start=False)
    thin_downlinks(Splits(net), {laptop: MBIT})
    for h in providers + [laptop]:
        h.start()
    must(lambda: all(h.shows(tip) for h in providers + [laptop]), "the first sync", 120)
    purse = Purse(laptop)
    tip = chain.block(tip, [chain.pay(purse)])
    net.set(tip)
    must(lambda: laptop.coin_at(tip), "the first deposit")
    for h in others + [laptop]:
        h.kill(signal.SIGTERM)
    for i in range(2000):
        tip = chain.block(tip, [crowd(chain)] + [chain.pay(purse)] * (i == 1000), transfers=0)
    # One provider reads the blocks, and the others start from its files.
    net.set(tip)
    must(lambda: one.shows(tip) and glob.glob(one.dir + "/index-240-479-*"), "the index", 240)
    time.sleep(3)
    for p in others:
        for name in (
            glob.glob(one.dir + "/index-*.piece") + glob.glob(one.dir + "/*.table") + glob.glob(one.dir + "/*.run")
        ):
            with contextlib.suppress(OSError):
                os.link(name, f"{p.dir}/{os.path.basename(name)}")
        p.start()
    must(lambda: all(p.shows(tip) for p in providers), "the providers", 120)
    for r in relays:
        r.start()
    must(lambda: all(r.shows(tip) for r in relays), "the relays", 120)
    time.sleep(3)
    laptop.start()
    began = time.time()
    total = until(lambda: time.sleep(1) or laptop.coin_at(tip), 240)
    cost = f"{time.time() - began:.0f} s and {laptop.status()['traffic']['received_bytes'] / 1e6:.1f} MB on a line of {MBIT:g} Mbit/s"
    if total:
        return int(total) == coin_of(tip, purse), f"the total of {total} came after {cost}"
    if not all(p.shows(tip) for p in providers):
        raise RuntimeError("a provider is not current")
    order = laptop.post("/v1/wallet/send", to=laptop.post("/v1/wallet/receive")["coin_address"], amount="1000").get(
        "code"
    )
    return (
        False,
        f"after {cost}, the laptop is {laptop.status()['state']} at block {tip.height}, with {coin_words(laptop).split(',')[0]}; a payment gets {order}",
    )


run(case)
