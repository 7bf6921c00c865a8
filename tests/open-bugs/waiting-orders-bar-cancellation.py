"""A watch-only wallet must be able to cancel an offer while 50 payments wait for the signer."""

from rig_wallet import *


def case(r):
    issuer = r.launch()
    a = funded(r, issuer, "a")
    w = watcher(r, a)
    kill(a)
    item = order(w, "signed", psbts=sign(r, w, order(w, "sell", tokens="100", price="1000000")))
    r.confirm(item, w)
    for _ in range(49 if CONTROL else 50):
        order(w, "send", to=coin_payee(), amount="100000")
    status, reply = attempt(w, f"history/{item['id']}/cancel")
    return status == 202, f"cancel gets {status} {reply.get('message')}"


run(case)
