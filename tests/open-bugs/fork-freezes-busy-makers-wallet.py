"""One live quote serves 120 swaps in each of 6 blocks, under half of the 252 swaps a block that a maker is said to fill.
A 6-block fork then unmines it all. The maker's wallet must go on answering."""

from rig_fleet import *

TAKERS, EACH, DEPTH = setting("TAKERS", 6), setting("EACH", 20), setting("DEPTH", 6)


def case(r):
    maker = launch(r)
    fund(r, maker, 5)
    with ThreadPoolExecutor(TAKERS) as pool:
        takers = list(pool.map(lambda i: Trader(r, f"taker{i}"), range(TAKERS)))
        for t in takers:
            fund(r, t, 20)
        quote = must(
            lambda: maker.post("/v1/market/quotes", side="sell", tokens="100000", price="10000000000", seconds=86400),
            "a quote",
        )

        def next_block():
            time.sleep(1)
            r.mine(1)
            for t in maker, *takers:
                t.caught_up()
            for t in takers:
                must(lambda: t.get("/v1/market/book")["ask_count"], "the quote to be listed")

        for _ in range(2):
            next_block()
        r.mine(6)
        next_block()
        swaps = 0
        for _ in range(DEPTH):
            for t in takers * EACH:
                swaps += raw(t, "POST", "/v1/market/buy", {"tokens": "3", "limit": "400000"})[0] == 200
            next_block()
            say(swaps, cpu_s(maker.proc))
    if swaps < TAKERS * EACH * DEPTH // 2:
        raise RuntimeError(f"only {swaps} swaps were made")
    before, start, waits = cpu_s(maker.proc), time.time(), []
    say("maker", maker.proc.pid)
    r.mine(1) if CONTROL else fork(r, DEPTH)
    while time.time() < start + 40:
        cpu = cpu_s(maker.proc)
        try:
            seconds = timed(lambda: raw(maker, "GET", "/v1/wallet/balance", timeout=setting("PATIENCE", 180)))[0]
        except TimeoutError:
            seconds = float("inf")
        waits.append((seconds, cpu_s(maker.proc) - cpu))
        say(waits[-1]) if seconds > 0.5 else time.sleep(0.5)
    seconds, cpu = max(waits)
    return cpu < 10, (
        f"{swaps} swaps in {DEPTH} blocks; afterwards the maker's slowest balance call took {seconds} s, in which the node used {cpu:.0f} s of processor; "
        f"it used {cpu_s(maker.proc) - before:.0f} s in {time.time() - start:.0f} s, holds {memory_mb(maker.proc)} MB, and reads {maker.get('/v1/status')['state']}"
    )


run(case)
