"""Words that another BIP86 wallet used before the token's genesis are restored. The base-coin total must be the full node's, or unknown.
CONTROL=1: both payments come after the genesis."""

from rig_wallet import *

WORDS = "abandon " * 11 + "about"
ADDRESS = segwit(
    "rltc", bytes.fromhex("3b82b2b2a9185315da6f80da5f06d0440d8a5e1457fa93387c2d919c86ec8786"), 1
)  # m/86'/1'/0'/0/0


def case(r):
    mine = r.mine

    def pay_after_first_blocks(count):
        r.mine = mine
        mine(count)
        r.rpc("sendtoaddress", ADDRESS, 5)

    if not CONTROL:
        r.mine = pay_after_first_blocks
    r.launch()
    if CONTROL:
        r.rpc("sendtoaddress", ADDRESS, 5)
    r.rpc("sendtoaddress", ADDRESS, 1)
    r.mine(1)
    balance = Trader(r, "a", WORDS).caught_up()
    total, true = balance["coin"]["total"], coin_of(r, [ADDRESS])
    if total == "0":
        raise RuntimeError("the address is not the wallet's")
    return (
        total in (None, str(true)),
        f"the full node has {true} for the address; the wallet's total is {total}, unknown is {balance['coin']['unknown']}, and not_counted is: {balance['not_counted']}",
    )


run(case)
