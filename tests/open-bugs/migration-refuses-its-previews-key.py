"""A migration must take the key of its own preview."""

# Usage: SCRIPT PATH_TO_KESTREL. CONTROL=1: the order has no key.
from rig_far import *


def case(r):
    issuer = r.launch()
    a = funded(r, issuer, "a")
    r.rpc("sendtoaddress", address_at(a, COIN, 510), 0.3)
    r.mine(7)
    settle(a)
    a.cli("wallet", "rescan", "--more-keys", 100)
    must(lambda: a.balance()["outside_ring"], "the far coin")
    key = r.js("wallet", "migrate", "--dry-run", "--data-dir", "a")["key"]
    for _ in range(3):
        code, text = a.cli("wallet", "migrate", "--yes", *([] if CONTROL else ["--key", key]))
        if not code:
            break
        r.mine(7)
        settle(a)
        key = key_for(a, "migrate")
    return code == 0, f"`wallet migrate --yes` exits {code}: {text}"


run(case)
