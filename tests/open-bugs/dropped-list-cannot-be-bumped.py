"""In a fee spike that drops a list's transactions from the mempool, `bump` must still speed the list up."""

from rig_desk import *


def case(r):
    desk = launch(r, 1, 0, flags=("-rpcserialversion=1", "-mempoolreplacement=1", "-maxmempool=5"))
    coins = spike_coins(r)
    desk.caught_up()
    first = desk.post("/v1/wallet/send-many", payees=[{"to": address("kst"), "amount": "10"} for _ in range(50)])
    parts = lambda: [desk.item({"id": id}) for id in first["batch"]]
    is_pooled = lambda: all(part["txid"] in r.rpc("getrawmempool") for part in parts())
    must(is_pooled, "the list")
    if not CONTROL:
        spike(r, coins, 40)
        must(lambda: not is_pooled(), "the eviction")
    said = []
    for rate in (80, 160):
        status, reply = raw(desk, "POST", f"/v1/wallet/history/{first['id']}/bump", {"fee_rate": rate})
        said.append(
            f"bump to {rate}: {status} "
            + (reply["message"] if status != 200 else f"item {reply['id']}, fee {reply['fee']}")
        )
        if status == 200 and until(lambda: is_pooled() and reply["txid"] in r.rpc("getrawmempool"), 8):
            return True, "the list is in the mempool at the higher rate; " + "; ".join(said)
        r.rpc("generateblock", r.miner, [])
        desk.caught_up()
        time.sleep(2)
    # The spike ends. A restart stands for the hours in which the mempool's floor falls back.
    r.mine(10)
    r.stop_full_node()
    r.full_node(*r.flags)
    must(
        lambda: r.mine(1) and not time.sleep(2) and all(part["state"] in ("confirmed", "final") for part in parts()),
        "the list to be mined",
    )
    time.sleep(2)
    r.mine(1)
    desk.caught_up()
    wasted = sum(int(item["fee"]) for item in history(desk) if item["purpose"] == "bump" and item["block"])
    return (
        False,
        f"no bump got the list into the mempool, and after the spike the wallet paid {wasted} for the useless child; "
        + "; ".join(said),
    )


run(case)
