"""A list of 1,000 payees at 40 units a virtual byte waits in the mempool. `cancel` must be able to stop it. CONTROL=1: the rate is 20."""

from rig_wallet import *


def case(r):
    issuer = r.launch()
    a = funded(r, issuer, "a", coins=(20, 1), tokens=())
    payees = [coin_payee() for _ in range(1000)]
    body = dict(payees=[dict(to=to, amount="1000000") for to in payees], fee_rate=20 if CONTROL else 40)
    if any("be cancelled" in it for it in order(a, "send-many", dry_run=True, **body)["warnings"]):
        return True, "the preview warns of it"
    item = order(a, "send-many", **body)
    raw(r, item["txid"])
    said = []
    for rate in None, 1, 41, 50, 2000:
        status, reply = attempt(a, f"history/{item['id']}/cancel", **({"fee_rate": rate} if rate else {}))
        said.append(f"{rate or 'default'}: {status} {reply.get('message', '')[: 200 if len(said) < 2 else 0]}")
        if status == 200:
            r.pooled(reply["txid"])
            break
    r.mine(1)
    settle(a)
    paid = coin_of(r, payees) // 1000000
    return (
        not paid,
        f"{paid} payees are paid, and the item is {a.item(item)['state']}; cancel at each rate gave {'; '.join(said)}",
    )


run(case)
