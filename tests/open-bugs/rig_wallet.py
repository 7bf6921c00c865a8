"""Adds to rig.py: a miner that chooses its transactions, forks, keyed orders, copies and watch-only wallets."""

import csv
import io
import random
from decimal import Decimal
from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def settle(*traders):
    for t in traders:
        t.caught_up()


def mempool(r):
    return r.rpc("getrawmempool")


def raw(r, txid):
    must(lambda: txid in mempool(r), "the mempool to have " + txid, 20)
    return r.rpc("getrawtransaction", txid)


def block(r, txs=()):
    """Mines a block with just these transactions, as txids from the mempool or as hex."""
    return r.rpc("generateblock", r.rpc("getnewaddress"), list(txs))["hash"]


def fork(r, depth, blocks):
    """Replaces the newest `depth` blocks. `blocks` lists each new block's transactions."""
    r.rpc("invalidateblock", r.rpc("getblockhash", r.rpc("getblockcount") - depth + 1))
    return [block(r, txs) for txs in blocks]


def forget_mempool(r):
    r.stop_full_node()
    r.full_node(*r.flags, "-persistmempool=0", "-walletbroadcast=0")


def fund(r, t, *amounts):
    return [
        r.rpc("sendtoaddress", t.post("/v1/wallet/receive", fresh=True)["coin_address"], a, "", "", False, True)
        for a in amounts
    ]


def history(t):
    return t.get("/v1/wallet/history?limit=10000")["items"]


def cancel(t, item, **k):
    return t.post(f"/v1/wallet/history/{item['id']}/cancel", **k)


def bump(t, item, **k):
    return t.post(f"/v1/wallet/history/{item['id']}/bump", **k)


def kill(t):
    t.proc.kill()
    t.proc.wait()


def stop(t):
    t.proc.terminate()
    t.proc.wait()


def restart(t):
    t.start()
    must(lambda: t.get("/v1/status")["state"] == "synced", t.name + " to sync")


def fetch(t, verb, path, body=None, key=None):
    c = http.client.HTTPConnection("127.0.0.1", t.api, timeout=90)
    head = {
        "Authorization": "Bearer " + open(f"{t.rig.dir}/{t.name}/api.token").read().strip(),
        "Content-Type": "application/json",
    }
    if key:
        head["Idempotency-Key"] = key
    c.request(verb, path, None if body is None else json.dumps(body), head)
    r = c.getresponse()
    text = r.read().decode()
    c.close()
    return r.status, text


def attempt(t, route, key=None, **body):
    """An order's status and reply. It asks again while the node says to try later."""
    for _ in range(100):
        status, text = fetch(t, "POST", "/v1/wallet/" + route, body, key)
        if status != 503:
            break
        time.sleep(0.3)
    return status, json.loads(text)


def order(t, route, key=None, **body):
    status, reply = attempt(t, route, key, **body)
    if status >= 300:
        raise RuntimeError(f"{route}: {reply}")
    return reply


def key_for(t, route, **body):
    return order(t, route, dry_run=True, **body)["key"]


def parts(t, first):
    return [t.item({"id": id}) for id in first["batch"]]


def export(t):
    status, text = fetch(t, "GET", "/v1/wallet/history.csv")
    if status != 200:
        raise RuntimeError(text)
    return list(csv.DictReader(io.StringIO(text)))


def tokens_of(t, addresses):
    return {
        a: int(v)
        for a, v in must(lambda: t.get("/v1/balances?" + "&".join("address=" + a for a in addresses)), "balances")[
            "balances"
        ].items()
    }


def coin_of(r, addresses):
    """What the full node's unspent outputs hold for these addresses, in all."""
    return round(r.rpc("scantxoutset", "start", [f"addr({a})" for a in addresses])["total_amount"] * 1e8)


def segwit(hrp, program, version=0):
    bits = "".join(f"{b:08b}" for b in program)
    bits += "0" * (-len(bits) % 5)
    data = [version] + [int(bits[i : i + 5], 2) for i in range(0, len(bits), 5)]
    check = 1
    for v in [ord(c) >> 5 for c in hrp] + [0] + [ord(c) & 31 for c in hrp] + data + [0] * 6:
        top, check = check >> 25, (check & 0x1FFFFFF) << 5 ^ v
        for i, g in enumerate((0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3)):
            check ^= g * (top >> i & 1)
    check ^= 0x2BC830A3 if version else 1
    return (
        hrp
        + "1"
        + "".join("qpzry9x8gf2tvdw0s3jn54khce6mua7l"[d] for d in data + [check >> 5 * (5 - i) & 31 for i in range(6)])
    )


def token_payee():
    return segwit("kst", os.urandom(20))


def coin_payee():
    return segwit("rltc", os.urandom(20))


class Node(Trader):
    """A synced node with no wallet."""

    def __init__(s, rig, name):
        s.rig, s.name, s.api, s.listen = rig, name, port(), port()
        restart(s)


def funded(r, issuer, name, coins=(1,), tokens=(1000,)):
    t = Trader(r, name)
    fund(r, t, *coins)
    for amount in tokens:
        raw(
            r,
            order(issuer, "send", to=t.post("/v1/wallet/receive", fresh=True)["token_address"], amount=str(amount))[
                "txid"
            ],
        )
    r.mine(1)
    settle(t, issuer)
    return t


def watcher(r, of, name="watcher"):
    w = Node(r, name)
    w.words = of.words
    w.post("/v1/wallet/watch", descriptors=of.get("/v1/wallet")["descriptors"])
    w.caught_up()
    return w


def signer(r, words, psbts):
    """What `kestrel signer sign` prints with --json."""
    name = os.urandom(4).hex()
    open(f"{r.dir}/{name}.words", "w").write(words)
    open(f"{r.dir}/{name}.psbt", "w").write("\n".join(psbts))
    return r.js(
        "signer", "sign", "--network", "launch/network.toml", "--keys", name + ".words", "--yes", name + ".psbt"
    )


def sign(r, w, unsigned):
    return signer(r, w.words, unsigned["psbts"])["psbts"]


def _size(f):
    n = f.read(1)[0]
    return n if n < 253 else int.from_bytes(f.read(2 << n - 253), "little")


def _map(f):
    fields = {}
    while n := _size(f):
        key = f.read(n)
        fields[key] = f.read(_size(f))
    return fields


def finished(psbt):
    """A signed PSBT's transaction in hex, as any signer that can broadcast makes it."""
    f = io.BytesIO(base64.b64decode(psbt)[5:])
    tx = _map(f)[b"\0"]
    witnesses = b""
    for _ in range(_size(io.BytesIO(tx[4:]))):
        fields = _map(f)
        witnesses += fields.get(b"\x08") or bytes([1, len(fields[b"\x13"])]) + fields[b"\x13"]
    return (tx[:4] + b"\0\1" + tx[4:-4] + witnesses + tx[-4:]).hex()


def _var(n):
    return bytes([n]) if n < 253 else b"\xfd" + n.to_bytes(2, "little")


class Psbt:
    """A PSBT to edit. An input is [outpoint and sequence, fields], and an output [value, script, fields]."""

    def __init__(s, text):
        f = io.BytesIO(base64.b64decode(text)[5:])
        tx = io.BytesIO(_map(f)[b"\0"])
        s.version = tx.read(4)
        s.inputs = [[tx.read(41), _map(f)] for _ in range(_size(tx))]
        s.outputs = [[int.from_bytes(tx.read(8), "little"), tx.read(_size(tx)), _map(f)] for _ in range(_size(tx))]
        s.lock = tx.read(4)

    def tx(s):
        outputs = b"".join(value.to_bytes(8, "little") + _var(len(script)) + script for value, script, _ in s.outputs)
        return (
            s.version
            + _var(len(s.inputs))
            + b"".join(it[0] for it in s.inputs)
            + _var(len(s.outputs))
            + outputs
            + s.lock
        )

    def hash(s):
        return hashlib.sha256(hashlib.sha256(s.tx()).digest()).digest()

    def text(s):
        maps = [{b"\0": s.tx()}] + [it[-1] for it in s.inputs + s.outputs]
        return base64.b64encode(
            b"psbt\xff"
            + b"".join(b"".join(_var(len(k)) + k + _var(len(v)) + v for k, v in m.items()) + b"\0" for m in maps)
        ).decode()

    def mark_like(s, marked):
        """Varies the payload's nonce until the txid has the mark that the hash `marked` has."""
        carrier = next(it for it in s.outputs if it[1][:1] == b"\x6a")
        for nonce in range(1 << 32):
            carrier[1] = carrier[1][:-4] + nonce.to_bytes(4, "little")
            if s.hash()[0] == marked[0]:
                return
