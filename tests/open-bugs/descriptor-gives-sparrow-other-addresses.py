"""A wallet that puts /0/* under a descriptor's key, as Sparrow does, must arrive at this wallet's addresses."""

from rig_assumptions import *


def case(r):
    r.launch()
    a = Trader(r, "a")
    descriptor = a.get("/v1/wallet")["descriptors"][0]
    xpub, steps = re.search(r"(tpub\w+)(\S*)/\*\)", descriptor).groups()
    written = [int(re.search(r"\d+", step)[0]) for step in steps.split("/")[1:]]
    address = address_under(xpub, *(written if CONTROL else [0]), 0)
    r.rpc("sendtoaddress", address, 1)
    r.mine(1)
    total = a.caught_up()["coin"]["total"]
    return int(
        total
    ) == 10**8, f"1 coin went to the watching wallet's first address, and Kestrel counts {int(total) / 1e8:g}"


run(case)
