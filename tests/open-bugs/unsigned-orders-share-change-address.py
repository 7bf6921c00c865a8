"""Orders that wait for an outside signer together all pay their change to one address. CONTROL=1 signs each before the next is made."""

from rig_load import *


def case(c):
    c.launch()
    n = c.node("cold").watch_only()
    n.caught_up()
    c.fund([n], 0, (1, 1, 1))
    txids = []

    def submit():
        for o in n.get("wallet/unsigned")["orders"]:
            txids.append(n.post("wallet/signed", psbts=n.sign(o["psbts"]))["txid"])

    for i in range(3):
        status, v = n.call("wallet/send", {"to": c.rpc("getnewaddress", "", "bech32"), "amount": str(100000 + i)})
        if status != 202:
            raise RuntimeError(f"send: {status} {v}")
        if CONTROL:
            submit()
    submit()
    step(c, n)
    change = [
        o["scriptPubKey"]["hex"]
        for t in txids
        for o in c.rpc("getrawtransaction", t, True)["vout"]
        if o["scriptPubKey"]["hex"].startswith("5120")
    ]
    if len(change) != 3:
        raise RuntimeError("not three outputs of change")
    return len(set(change)) == 3, f"a new wallet's first 3 payments paid their change to {len(set(change))} address(es)"


run(case)
