"""New nodes have the network file and no snapshot beside it, so they fetch that from the swarm. It has 12.7 MB, or 101 s of a line of 1 Mbit/s.
CONTROL=1 gives them 20 Mbit/s."""

from rig_lines import *


def case(f):
    speeds, seconds = [20, 20] if CONTROL else json.loads(setting("SPEEDS", "[1, 1, 1]")), setting("WATCH", 420)
    LINES.update({mbit: (mbit, mbit / 2, 80, 0) for mbit in speeds})
    f.build(
        [("cable", "open")] * 24 + [(mbit, "random-ports") for mbit in speeds],
        provider_flags=("--max-peers", "1"),
        poll_window=13,
        live_outputs=100_000,
        history=600,
    )
    new, size = f.nodes[24:], os.path.getsize(f.dir + "/release.snapshot") / 1e6
    f.arrive(6, f.nodes[:24])
    time.sleep(5)
    os.mkdir(f.dir + "/bare")
    shutil.copy(f.dir + "/network.toml", f.dir + "/bare")
    first = f.mine()
    time.sleep(3)
    f.began = time.time()
    f.lateness()
    for h in new:
        shutil.rmtree(h.dir)
        h.network = "bare/network.toml"
        h[QUEUE] = setting("QUEUE", 0.2)
        h.start("node")
    for h in new:
        must(h.status, "a new node's API")
        f.follow(h)
    has = lambda h: (
        size
        if "is whole again" in h.log()
        else sum(e.stat().st_size for e in os.scandir(h.dir) if e.name.endswith(".partial")) / 1e6
    )
    for step in range(1, seconds // 21 + 1):
        f.at(21 * step)
        if step % 3 == 0:
            f.mine()
            say(
                f"{21 * step} s: MB of {size:.1f} stored, and carried by the line:",
                *(f"{has(h):.1f}/{h[PASSED] / 1e6:.0f}" for h in new),
            )
        if max(f.waits(first, new)) < seconds:
            break
    if not all("fetching the release snapshot" in h.log() for h in new) or f.lateness()[0] > 0.3:
        raise RuntimeError("a node did not fetch the snapshot, or the machine is overloaded")
    for h in new:
        say(
            f"{h.line} Mbit/s: synced after {f.waits(first, [h])[0]:.0f} s, where the snapshot takes {8 * size / h.line:.0f} s of the line; {has(h):.1f} MB stored of {h[PASSED] / 1e6:.0f} carried"
        )
    stuck = [h for h in new if f.waits(first, [h])[0] > seconds]
    return (
        not stuck,
        f"{len(stuck)} of {len(new)} new nodes were unsynced after {time.time() - f.began:.0f} s"
        + "".join(
            f"; on {h.line} Mbit/s {has(h):.1f} of {size:.1f} MB stored after {h[PASSED] / 1e6:.0f} MB" for h in stuck
        ),
    )


run(case)
