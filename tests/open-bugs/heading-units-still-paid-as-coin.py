"""A list whose heading names another unit must not be paid in whole coins. CONTROL=1: 'Amount (sats)'."""

from rig_tools import *


def case(r):
    t = launch(r)
    r.rpc("sendtoaddress", t.addresses()["coin_address"], 100)
    r.mine(1)
    t.caught_up()
    c = r.rpc("getnewaddress", "", "bech32")
    open(r.dir + "/l.csv", "w").write(f"Address,{'Amount (sats)' if CONTROL else 'AmountSats'}\n{c},25\n")
    code, said = t.cli("send-many", "l.csv", "--yes")
    if code:
        return True, said
    must(lambda: r.rpc("getrawmempool"), "mempool")
    r.mine(1)
    paid = r.rpc("getreceivedbyaddress", c)
    return paid < 1, f"25 sats paid {paid} coin"


run(case)
