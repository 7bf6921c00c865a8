"""Times a desk beside litecoind: PYTHONPATH=tests/open-bugs python3 THIS KESTREL CUSTOMERS."""

import random
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from rig import Rig, Trader, run

COUNT = int(sys.argv[2])


def usage(trader: Trader) -> tuple[float, str]:
    proc = Path(f"/proc/{trader.proc.pid}")
    ticks = (proc / "stat").read_text().split()[13:15]
    status = dict(line.split(":") for line in (proc / "status").read_text().splitlines())
    memory = [int(status[name].split()[0]) // 1000 for name in ("RssAnon", "VmHWM")]
    return sum(map(int, ticks)) / 100, "{} MB own, peak {}".format(*memory)


def timed(name: str, trader: Trader, work: Callable[[], Any]) -> Any:
    pid, began = trader.proc.pid, time.time()
    before = usage(trader)[0] if trader.proc.poll() is None else 0
    result = work()
    cpu, memory = usage(trader)
    cpu -= before if pid == trader.proc.pid else 0
    print(f"{name:34} {time.time() - began:7.2f} s {cpu:7.2f} s of CPU  {memory}", flush=True)
    return result


def ready(trader: Trader) -> Any:
    tip = trader.rig.rpc("getbestblockhash")
    while True:
        try:
            balance = trader.balance()
            if balance["coin"]["block"]["hash"] == tip and balance["coin"]["total"] is not None:
                return balance
        except (OSError, RuntimeError):
            pass
        time.sleep(0.05)


def feed(trader: Trader) -> dict[str, Any]:
    rows, page = {}, {"cursor": "0", "more": True}
    while page["more"]:
        page = trader.get(f"/v1/wallet/deposits?limit=1000&after={page['cursor']}")
        rows.update((row["outpoint"], row) for row in page["deposits"])
    return rows


def case(rig: Rig) -> tuple[bool, str]:
    issuer, desk, draw = rig.launch(), Trader(rig, "desk"), random.Random(1)
    timed("an empty block, before", desk, lambda: (rig.mine(), ready(desk)))
    timed("open", desk, lambda: (desk.post("/v1/wallet/deposits/open", count=COUNT), ready(desk)))
    customers, paid = [], [0, 0]
    labels = [[{"label": f"customer {n + m}"} for m in range(1000)] for n in range(0, COUNT, 1000)]
    give = lambda: [desk.post("/v1/wallet/deposits/addresses", customers=it) for it in labels]
    for reply in timed("give all, with labels", desk, give):
        customers += reply["customers"]
    rig.rpc("sendtoaddress", issuer.addresses()["coin_address"], 5)
    # Outputs that anyone can spend, since the full node's own wallet is far too slow.
    anyone, fans = rig.rpc("decodescript", "51")["segwit"], []
    script = bytes.fromhex(anyone["hex"])
    output = (110_000).to_bytes(8, "little") + bytes([len(script)]) + script
    for _ in range(11):
        bare = "0200000000c8" + (output * 200).hex() + "00000000"
        funded = rig.rpc("fundrawtransaction", bare, {"changePosition": 200}, False)["hex"]
        signed = rig.rpc("signrawtransactionwithwallet", funded)["hex"]
        fans.append(rig.rpc("sendrawtransaction", signed))
        rig.mine()

    def deposit() -> None:
        fan = fans.pop()
        for vout, customer in enumerate(draw.sample(customers, 200)):
            spent, to = [{"txid": fan, "vout": vout}], {customer["coin_address"]: 0.001}
            raw = rig.rpc("createrawtransaction", spent, to)
            rig.rpc("sendrawtransaction", f"{raw[:8]}0001{raw[8:-8]}010151{raw[-8:]}")
        payees = [{"to": it["token_address"], "amount": "3"} for it in draw.sample(customers, 200)]
        ready(issuer)
        parts = len(issuer.post("/v1/wallet/send-many", payees=payees)["batch"])
        while len(rig.rpc("getrawmempool")) < 200 + parts:
            time.sleep(0.1)
        paid[0], paid[1] = paid[0] + 600, paid[1] + 200 * (100_000 + 3_300)

    for block in range(10):
        deposit()
        mine = lambda: (rig.mine(), ready(desk))
        timed(f"block {block} of 400 deposits", desk, mine) if block in (0, 9) else mine()
    timed("10 empty blocks", desk, lambda: [(rig.mine(), ready(desk)) for _ in range(10)])
    timed("100 balances", desk, lambda: [desk.balance() for _ in range(100)])
    timed("10 descriptions", desk, lambda: [desk.get("/v1/wallet") for _ in range(10)])
    rows = timed("the whole feed", desk, lambda: feed(desk))
    desk.cli("stop")
    desk.proc.wait()
    timed("a start", desk, lambda: (desk.start(), ready(desk)))
    desk.cli("stop")
    desk.proc.wait()
    deposit()
    rig.mine(514)
    ready(issuer)
    held = timed("a start after 514 blocks", desk, lambda: (desk.start(), ready(desk)))[1]["deposits"]
    is_right = [int(held["tokens"]), int(held["coin"])] == paid and len(rows) == 4000
    timed("a sweep", desk, lambda: desk.post("/v1/wallet/deposits/sweep"))
    while not rig.rpc("getrawmempool"):
        time.sleep(0.1)
    rig.mine(7)
    held, copy = ready(desk)["deposits"], Trader(rig, "copy", desk.words)
    reopen = lambda: (copy.post("/v1/wallet/deposits/open", count=COUNT), ready(copy))
    restored = timed("a restore's open", copy, reopen)[1]["deposits"]
    files = Path(rig.dir, "desk").glob("wallet*")
    print(f"the wallet's files: {sum(it.stat().st_size for it in files) // 10**6} MB")
    return is_right and restored == held and len(feed(copy)) == 4400, f"{held} {restored}"


run(case)
