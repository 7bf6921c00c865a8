"""One of three providers answers no lookup for 100 blocks, and pauses again and again until it has just lapsed. The wallet must read those blocks whole
within its longest wait of 240 s, and keep its total current from then on. CONTROL=1: the provider never pauses."""

from rig_check import *
from rig_doubts import *


def case(net):
    chain = Chain(time.time() - 1000)
    tip = chain.mine(chain.genesis, 60)
    *_, odd = providers = net.launch(chain, tip, 3)
    node = net.node("node")
    must(lambda: node.shows(tip), "the node")
    script = wallet(node)[1]
    must(lambda: node.coin_at(tip), "a total")
    node.kill(signal.SIGTERM)
    tip = away = chain.mine(tip, 100, extra=[deposit(script, 5000)])
    net.set(tip)
    must(lambda: all(p.shows(tip) for p in providers), "the providers")
    rebuild_index(odd, tip.height - 30, 20)
    must(lambda: odd.shows(tip), "the provider")
    node.start()
    must(lambda: node.shows(tip), "the node")
    began = mined = resumed = time.time()
    samples, lapses = [], 0
    while time.time() < began + 285:
        if time.time() > mined + 15:
            tip = chain.mine(tip)
            net.set(tip)
            mined = time.time()
            say(coin_words(node), node.standings())
        coin = node.balance().get("coin")
        time.sleep(0.5)
        if not coin:
            continue
        is_old = coin["total"] is None or coin["block"]["height"] < away.height
        samples.append((time.time() - began, is_old))
        if is_old:
            last = f"{coin['total']} at block {coin['block']['height']}"
        if CONTROL and not is_old:
            return True, f"after {time.time() - began:.0f} s: {coin_words(node)}"
        if odd.paused and not is_old:
            odd.pause(False)
            resumed = time.time()
            lapses += 1
        elif not CONTROL and not odd.paused and is_old and time.time() > resumed + 8:
            odd.pause()
    held = sum(b[0] - a[0] for a, b in zip(samples, samples[1:]) if b[1])
    if not any(is_old for at, is_old in samples if at > 260):
        return True, f"the total was old for {held:.0f} s, and is now: {coin_words(node)}"
    return (
        False,
        f"over {lapses} lapses the total was old for {held:.0f} of 285 s; at block {tip.height} it still reads: {last}, where the wallet has 5000",
    )


run(case)
