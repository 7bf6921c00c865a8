"""Laptops on 128 kbit/s, as on a mobile plan that is over its limit, return after 36 mean blocks. Those are 3.9 MB, or 4 minutes of the line.
A laptop on the same line that never left shows that the line carries the chain. CONTROL=1 gives the returning ones 1 Mbit/s."""

from rig_lines import *


def case(f):
    kbit, seconds = 1000 if CONTROL else setting("KBIT", 128), setting("WATCH", 546)
    LINES.update(thin=(kbit / 1e3, kbit / 1e3, 120, 0), stays=(0.128, 0.128, 120, 0))
    f.build(
        [("cable", "open")] * 56
        + [("fibre", "open")] * 16
        + [("thin", "random-ports")] * 3
        + [("thin", "no-udp"), ("stays", "random-ports")],
        provider_flags=("--max-peers", "2"),
        poll_window=13,
    )
    relays, laptops, stays = f.nodes[:72], f.nodes[72:76], f.nodes[76]
    for h in *laptops, stays:
        h.shape(*LINES["cable"])
    f.arrive(10, relays)
    time.sleep(3)
    f.arrive(1, [stays, *laptops[:2], laptops[3]])
    f.arrive(0, [laptops[2]], flags=("--metered",))
    time.sleep(6)
    for h in laptops:
        h.proc.terminate()
        h.proc.wait()
    for _ in range(4):
        last = f.mine(blocks=9)
        time.sleep(3)
    must(lambda: max(f.waits(last, [*relays, stays])) < 99, "the relays to follow")
    time.sleep(10)
    for h in *laptops, stays:
        h.shape(*LINES[h.line])
        h[QUEUE] = 0.3
        h[PASSED] = 0
    f.began = time.time()
    f.lateness()
    f.chain[last] = f.began, f.tip
    for h in laptops:
        h.start()
    for h in laptops:
        must(h.status, "a laptop's API")
        f.follow(h)
    for step in range(1, seconds // 21 + 1):
        f.at(21 * step)
        if step % 3 == 0:
            f.mine()
            say(f"{21 * step} s: blocks applied", *(f"{h.metrics()['applied_blocks_total']:.0f}" for h in laptops))
        if max(f.waits(last, laptops)) < seconds:
            break
    for h, name in zip(laptops, ("plain", "plain", "metered", "without UDP")):
        m = h.metrics()
        say(
            f"{name}: synced after {f.waits(last, [h])[0]:.0f} s; its line carried {h[PASSED] / 1e6:.1f} MB; {m['applied_blocks_total']:.0f} blocks applied; {m['expelled_peers_total']:.0f} peers expelled"
        )
    say(f"the laptop that stayed was unsynced for {sum(it[1] for it in stays.spells(f.began, time.time())):.0f} s")
    if (late := f.lateness()[0]) > 0.3 or any(h.status().get("state") != "synced" for h in f.providers):
        raise RuntimeError(f"the machine or a provider is at fault: {late:.0%} of packets were late")
    stuck = [h for h in laptops if f.waits(last, [h])[0] > seconds and h.metrics()["applied_blocks_total"] < 18]
    return (
        not stuck,
        f"{len(stuck)} of 4 laptops on {kbit} kbit/s were unsynced, with under half of their 36 blocks, after {time.time() - f.began:.0f} s",
    )


run(case)
