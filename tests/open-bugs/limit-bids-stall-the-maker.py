"""A maker leaves 64 limit bids in the book, and a taker fills the best in small parts, 21 a block.
Reading the maker's history must stay quick, and must not make takers fail. The control posts the same bids as quotes."""

from rig_fleet import *

BIDS, FILLS = setting("BIDS", 64), setting("FILLS", 840)


def case(r):
    taker = launch(r)
    fund(r, taker, *[1] * 10)
    maker = Trader(r, "maker")
    fund(r, maker, 300)
    for i in range(BIDS):
        price = str(300_000_000 - i * 300_000)
        if CONTROL:
            must(
                lambda: maker.post(
                    "/v1/market/quotes", side="buy", tokens="3000", price=price, seconds=86400, fee_budget="0"
                ),
                "a quote",
            )
        else:
            must(lambda: maker.post("/v1/market/buy", tokens="3000", limit=price, rest={}), "a limit order")
    sell = lambda: raw(taker, "POST", "/v1/market/sell", {"tokens": "3", "limit": "200000"})

    def next_block():
        r.mine(1)
        maker.caught_up()
        taker.caught_up()
        must(lambda: taker.get("/v1/market/book")["bid_count"] == BIDS, "the bids to be listed")

    def history():
        """The processor time, and the time, of the first page of the history, as the web page asks for it."""
        time.sleep(3)
        before = cpu_s(maker.proc)
        seconds = timed(lambda: maker.get("/v1/wallet/history?fold=true&open=true&limit=1000"))[0]
        return round(cpu_s(maker.proc) - before, 2), seconds

    next_block()
    first, fills, swaps, end = history(), 0, [], time.time() + 560
    while fills < FILLS and time.time() < end:
        for _ in range(21):
            seconds, (status, _) = timed(sell)
            if status != 200:
                break
            fills += 1
            swaps.append(seconds)
        next_block()
        say(fills, swaps[-1:])
    if fills < FILLS // 2:
        raise RuntimeError(f"only {fills} fills were made in time")
    last = history()
    reader = threading.Thread(target=history)
    reader.start()
    time.sleep(3.05)
    seconds, (status, reply) = timed(sell)
    reader.join()
    time.sleep(1)
    again = sell()
    return last[0] < 1.5 and status == 200, (
        f"with {BIDS} bids the history took {first[1]} s at first, and {last[1]} s ({last[0]} s of processor) after {fills} fills; "
        f"a swap took {min(swaps[:21])} s and then {min(swaps[-21:])} s; a sale during that one read got {reply.get('code', status)} after {seconds} s, "
        f"and one after the read got {again[1].get('code', again[0])} {again[1].get('message', '')}"
    )


run(case)
