"""A seller has 640 lots with an end (80 limit orders), which all 14 providers hold, on a line with a round trip of 0.3 s.
It restarts, and pays somebody 3 s later. The payment must reach a full node promptly. The control's lots have no end."""

from rig_fleet import *

LOTS = setting("LOTS", 640)


def case(r):
    fleet = Fleet(r, 0, fleet_of=200_000, bad_day=False)  # Providers with the usual settings, on unlimited lines.
    fleet.set_round_trip(0)
    t = Remote(fleet, 0, open(r.dir + "/launch/issuer.words").read())
    fund(r, t, *[1] * 20)
    lots = lambda: [item["offer"] for item in t.get("/v1/wallet/history?limit=10000")["items"] if item["offer"]]

    def next_block():
        time.sleep(0.5)
        r.mine(1)
        t.caught_up()

    ordered, end = 0, time.time() + 400
    while ordered < LOTS:
        order = {
            "tokens": "80",
            "limit": str(8_000_000 + ordered * 80),
            "rest": {"lots": 8, **({} if CONTROL else {"seconds": 36000})},
        }
        if "order" in t.host.call("POST", "/v1/market/sell", order, 90):
            ordered += 8
        else:
            next_block()
        if time.time() > end:
            raise RuntimeError(f"only {ordered} lots were made in time")
    must(lambda: next_block() or len(lots()) == LOTS and not r.rpc("getrawmempool"), "the lots to be mined")
    held = lambda: sum(lot.get("end_held_by") == 14 for lot in lots())
    must(lambda: CONTROL or held() == LOTS, "the providers to hold the endings")

    def pay():
        item = must(lambda: t.send(r.miner, 100000), "a payment")
        return timed(lambda: r.pooled(item["txid"], 120))[0]

    fleet.set_round_trip(0.3)
    time.sleep(2)
    usual = pay()
    next_block()
    t.proc.terminate()
    t.proc.wait(60)
    t.start()
    t.caught_up()
    time.sleep(3)
    shown = held()
    seconds = pay()
    if usual > 2:
        raise RuntimeError(f"the machine is starved: a plain payment took {usual} s")
    return seconds < 6, (
        f"with {LOTS} lots a payment reached the full node in {usual} s, and 3 s after a restart in {seconds} s; "
        f"{shown} lots then read as held by all, and the start took {cpu_s(t.proc):.1f} s of processor"
    )


run(case)
