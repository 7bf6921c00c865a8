"""A payment with a bare key has reached a miner, and the provider's full node has lost its mempool. A disk image from before the payment is put back,
and the key is repeated. The payee must be paid once. CONTROL=1: the full node keeps its mempool."""

from rig_wallet import *
from rig_doubts import *


def case(r):
    issuer = r.launch()
    a = funded(r, issuer, "a", coins=(5,), tokens=())
    body = dict(to=coin_payee(), amount="100000000")
    stop(a)
    shutil.copytree(r.dir + "/a", r.dir + "/image")
    restart(a)
    settle(a)
    status, first = attempt(a, "send", "rent", **body)
    if status == 409:
        return True, f"a bare key is refused: {first}"
    txs = {raw(r, first["txid"])}
    deposit = fund(r, a, 2)
    stop(a)
    block(r, deposit)
    if not CONTROL:
        forget_mempool(r)
        r.provider.terminate()
        r.provider.wait()
        r.start_provider()
    put_back(r.dir + "/image", r.dir + "/a")
    restart(a)
    settle(a)
    status, again = attempt(a, "send", "rent", **body)
    if status == 200:
        raw(r, again["txid"])
    block(r, txs)
    r.mine(1)
    paid = coin_of(r, [body["to"]]) // 10**8
    return paid == 1, f"the repeat gets {status} {again.get('code', '')}, and the payee has {paid} coins for one key"


run(case)
