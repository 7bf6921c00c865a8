"""The laptop's clock is right. One of three honest providers has a clock that is an hour fast, and the other two go down.
The node must stay synced on the block that it has just seen arrive. CONTROL=1 gives that provider the right time."""

import glob
from rig_check import *

clock = lambda s: {
    "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
    "FAKETIME": f"{s:+d}",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
}


def case(net):
    chain = Chain(time.time() - 1000, spacing=150)
    tip = chain.mine(chain.genesis, 30, when=time.time() - 30, step=1)
    ps = net.launch(chain, tip, 3)
    ps[2].kill()
    ps[2].env = clock(0 if CONTROL else 3600)
    ps[2].start()
    must(lambda: (ps[2].status().get("block") or {}).get("hash") == tip.hash, "the provider")
    n = net.node("n")
    must(lambda: n.shows(tip), "node")
    time.sleep(2)
    for _ in range(2):
        tip = chain.mine(tip)
        net.set(tip)
        must(lambda: n.shows(tip), "node")
        time.sleep(2)
    ps[0].kill()
    ps[1].kill()
    out = []
    for _ in range(13):
        time.sleep(5)
        out.append(n.status().get("code"))
    was = f"{n.brief()} {n.standings()}"
    tip = chain.mine(tip)
    net.set(tip)
    time.sleep(12)
    return out[-1] == "current", f"{out[-6:]} {was}; after the next block: {n.status().get('code')}"


run(case)
