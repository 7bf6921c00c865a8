"""Base coin that `balance` gives as not counted "until they are moved in" must be movable."""

# Usage: SCRIPT PATH_TO_KESTREL. CONTROL=1: the key is 10, inside the ring.
from rig_far import *


def case(r):
    issuer = r.launch()
    a = funded(r, issuer, "a")
    r.rpc("sendtoaddress", segwit("rltc", key_at(a.words, TOKENS, 0, 10 if CONTROL else 511)[1], 1), 0.2)
    r.mine(7)
    settle(a)
    a.cli("wallet", "rescan", "--more-keys", 100)
    settle(a)
    said = a.balance()["not_counted"]
    replies = []
    for command in ("wallet", "migrate"), ("outputs", "merge", "--coin"):
        replies.append(a.cli(*command, "--yes")[1].splitlines()[0])
        time.sleep(2)
        r.mine(1)
        settle(a)
    say(a.cli("outputs")[1])
    coin = int(a.balance()["coin"]["spendable"])
    return (
        coin > 119000000,
        f"{coin} of 120000000 units are spendable; not counted: {said}; migrate and merge say {replies}",
    )


run(case)
