"""A maker re-prices a ladder of 64 quotes, and nobody trades. The wallet's files and its backup must stop growing."""

from rig_fleet import *

CALLS = setting("CALLS", 6000)


def case(r):
    t = launch(r)
    fund(r, t, 10)

    def reprice(calls):
        for i in calls:
            quotes = [
                {"side": side, "tokens": "100", "price": str(best + i % 50 + step * n)}
                for side, best, step in (("sell", 2000000, 1000), ("buy", 1000000, -1000))
                for n in range(32)
            ]
            must(lambda: t.post("/v1/market/quotes/ladder", quotes=quotes, dry_run=CONTROL and i > 0), "a ladder", 30)

    def sizes():
        """In MB, after a clean stop and a start: the wallet's files, its backup, and the start's peak memory."""
        t.post("/v1/market/quotes/ladder", quotes=[])
        r.mine(7)
        t.caught_up()
        t.proc.terminate()
        t.proc.wait(60)
        t.start()
        t.caught_up()
        peak = memory_mb(t.proc, "VmHWM")
        files = sum(f.stat().st_size for f in os.scandir(f"{r.dir}/{t.name}") if f.name.startswith("wallet"))
        return round(files / 1e6, 1), round(len(json.dumps(t.get("/v1/wallet/backup"))) / 1e6, 1), peak

    reprice(range(500))
    early = sizes()  # By now the log of 10,000 events is full.
    reprice(range(500, CALLS))
    late = sizes()
    items = len(t.get("/v1/wallet/history?limit=10000")["items"])
    return late[0] < early[0] + 25, (
        f"after 500 and {CALLS} calls with no trade ({items} items): wallet files {early[0]} and {late[0]} MB, backup {early[1]} and {late[1]} MB, "
        f"peak memory of a start {early[2]} and {late[2]} MB; one call a second adds {(late[0] - early[0]) / (CALLS - 500) * 86400:.0f} MB of files a day"
    )


run(case)
