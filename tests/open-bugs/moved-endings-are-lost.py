"""A rebuilt provider that has taken an ending before its old `endings-*` files are copied in must send both endings."""

# Usage: SCRIPT PATH_TO_KESTREL. CONTROL=1: the files are copied before its first start.
from rig_tools import *


def case(r):
    issuer = launch(r)
    (one,) = r.providers
    b = Node(r, "b").with_wallet()
    fund(r, issuer, b)

    def offer(t):
        t.synced()
        t.caught_up()
        item = must(lambda: t.post("/v1/wallet/sell", tokens="100", price="1000000", seconds=600), "offer")
        r.confirm(item, t)
        must(lambda: t.item(item)["offer"]["end_held_by"], "a holder")
        txid, vout = t.item(item)["offer"]["outpoint"].split(":")
        stop(t.proc)
        return txid, int(vout)

    first = offer(issuer)
    stop(one.proc)
    sh(r, "mkdir new; cp one/provider.key new")
    one.name = "new"
    if CONTROL:
        sh(r, "cp one/endings-* new")
    one.start()
    one.synced()
    second = offer(b)
    stop(one.proc)
    say(sh(r, "ls -l one/endings* new/endings*"))
    if not CONTROL:
        sh(r, "cp one/endings-* new")
    one.start()
    one.synced()
    r.rpc("setmocktime", int(time.time()) + 1500)
    r.mine(12)
    one.synced()
    r.mine(1)
    time.sleep(5)
    r.mine(1)
    say(sh(r, "ls -l new/endings*; grep -i ending new.log; true"))
    spent = {lot for lot in (first, second) if not r.rpc("gettxout", *lot)}
    return (
        {first, second} <= spent,
        f"the old folder's offer ended: {first in spent}; the new folder's: {second in spent}; the log mentions endings: {'ending' in one.log()}",
    )


run(case)
