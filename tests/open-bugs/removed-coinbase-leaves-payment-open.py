"""A miner pays a shop from a reward that has just matured, and the shop pays a bill from that deposit. A fork of 103 blocks replaces the reward's block,
so neither payment can ever be mined. Both must read `conflicted`."""

# Usage: SCRIPT PATH_TO_KESTREL. Needs litecoind. Exit 0: right; 1: wrong; 2: the set-up broke. CONTROL=1: the deposit's parent is an ordinary payment, which the same fork replaces.
from rig_market import *


def case(c):
    c.launch()
    n = c.node("shop").create()
    address = lambda: c.rpc("getnewaddress", "", "bech32")

    def signed(txid, vout, to, value):
        raw = c.rpc("createrawtransaction", [{"txid": txid, "vout": vout}], {to: round(value - 0.0001, 8)})
        raw = c.rpc("signrawtransactionwithwallet", raw)["hex"]
        return raw, c.rpc("decoderawtransaction", raw)

    coin = max(c.rpc("listunspent"), key=lambda it: it["amount"])
    (first, parent), (rival, _) = (signed(coin["txid"], coin["vout"], address(), coin["amount"]) for _ in range(2))
    root = c.mine_only(first)
    if not CONTROL:
        parent = c.rpc("getblock", root, 2)["tx"][0]
    c.mine(100)
    c.mine_only(signed(parent["txid"], 0, n.post("wallet/receive")["coin_address"], parent["vout"][0]["value"])[0])
    n.caught_up()
    bill = n.post("wallet/send", to=address(), amount="10000000")
    must(lambda: c.pooled(bill["txid"]), "the bill")
    c.mine()
    n.caught_up()
    c.rpc("invalidateblock", root)
    c.reward = address()
    c.mine_only(rival)
    for _ in range(103):
        c.mine_only()
    for _ in range(20):
        n.caught_up()
        time.sleep(1)
        c.mine_only()
    n.caught_up()
    time.sleep(3)
    items = [(i["kind"], i["state"]) for i in n.history()["items"]]
    if all(state == "conflicted" for _, state in items):
        return True, f"20 blocks after the fork the items are {items}"
    n.call(f"wallet/history/{bill['id']}/cancel", {})
    for _ in range(8):
        c.mine()
        n.caught_up()
        time.sleep(1)
    return (
        False,
        f"20 blocks after the fork the items are {items}; 8 blocks after `cancel` the bill is {n.item(bill)['state']}: {n.item(bill)['paused']}",
    )


run(case)
