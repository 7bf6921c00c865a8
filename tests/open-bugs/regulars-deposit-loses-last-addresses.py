"""The first 500 fresh addresses must be given, whoever pays meanwhile."""

from rig_wallet import *


def case(r):
    r.launch()
    shop = Trader(r, "shop")
    fresh = lambda: attempt(shop, "receive", fresh=True, only="coin", label="A payer")
    given = [fresh()[1]["coin_address"] for _ in range(482)]
    for address in (given[-1], given[100 if CONTROL else 0]):
        r.rpc("sendtoaddress", address, 0.1)
        r.mine(1)
        settle(shop)
    while len(given) < 500 and (reply := fresh())[0] == 200:
        given.append(reply[1]["coin_address"])
    return len(set(given)) == 500, f"{len(set(given))} of 500 addresses were given; {reply[1].get('message', '')}"


run(case)
