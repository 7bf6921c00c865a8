"""A token with several providers and two monitors, and a client that shows the status of each reply."""

import csv
import http.client
import io
import json
import os
import threading
import time
from rig import *
import rig as _rig

CONTROL = os.environ.get("CONTROL") == "1"


def launch(r, providers=3, monitors=2, supply=21000000, flags=("-rpcserialversion=1", "-mempoolreplacement=1")):
    """docs/launching.md, steps 1 to 4. Gives the issuer's node."""
    r.flags = [*flags, "-vbparams=mweb:-2:0", "-rpcworkqueue=256", "-rpcthreads=12"]
    r.full_node(*r.flags)
    r.mine(432)
    address = r.js("token", "issue", "--chain", "litecoin-regtest", "--supply", supply)["address"]
    r.rpc("sendtoaddress", address, 10)
    r.mine(1)
    r.js("token", "issue")
    r.mine(101)
    r.js("token", "issue")
    r.hosts, args = {}, []
    for kind, count in (("provider", providers), ("monitor", monitors)):
        for i in range(count):
            name, listen = f"{kind}{i}", port()
            more = ["--listen", f"127.0.0.1:{listen}"] if kind == "monitor" else []
            key = r.js(kind, "init", "--data-dir", name, *more)["key"]
            r.hosts[name] = dict(kind=kind, listen=listen, api=port())
            args += [f"--{kind}", f"{name},{key},127.0.0.1:{listen}"]
    r.js("network", "new", "--name", "Test", "--private-addresses", *args)
    for name in r.hosts:
        start_host(r, name)
    return Trader(r, "issuer", open(r.dir + "/launch/issuer.words").read())


def start_host(r, name):
    h = r.hosts[name]
    h["proc"] = r.spawn(
        name,
        [
            BIN,
            h["kind"],
            "run",
            "--data-dir",
            name,
            "--network",
            "launch/network.toml",
            "--listen",
            f"127.0.0.1:{h['listen']}",
            "--api",
            f"127.0.0.1:{h['api']}",
        ],
    )


def raw(t, verb, path, body=None, key=None, headers=None):
    """The status and the body of a call."""
    c = http.client.HTTPConnection("127.0.0.1", t.api, timeout=120)
    h = {"Authorization": "Bearer " + open(f"{t.rig.dir}/{t.name}/api.token").read().strip(), **(headers or {})}
    if key:
        h["Idempotency-Key"] = key
    c.request(verb, path, None if body is None else json.dumps(body), h)
    r = c.getresponse()
    text = r.read().decode()
    c.close()
    return r.status, json.loads(text) if "json" in (r.getheader("content-type") or "") and not path.endswith(
        "jsonl"
    ) else text


def history(t, query=""):
    items, before = [], ""
    while True:
        page = t.get(f"/v1/wallet/history?limit=1000{query}{before}")
        items += page["items"]
        if page["next"] is None:
            return items
        before = f"&before={page['next']}"


def rows(t):
    status, text = raw(t, "GET", "/v1/wallet/history.csv")
    if status != 200:
        raise RuntimeError(str(text))
    return list(csv.DictReader(io.StringIO(text)))


def fund(r, issuer, t, tokens, coin):
    a = t.addresses()
    if coin:
        r.rpc("sendtoaddress", a["coin_address"], coin)
    if tokens:
        must(lambda item=issuer.send(a["token_address"], tokens): r.pooled(item["txid"]), "the funding")
    r.mine(1)
    t.caught_up()
    issuer.caught_up()


def fork(r, keep=lambda txid: False):
    """Replaces the newest block with two others, which hold those of its transactions that `keep` chooses."""
    tip = r.rpc("getbestblockhash")
    txids = r.rpc("getblock", tip)["tx"][1:]
    r.rpc("invalidateblock", tip)
    r.rpc("generateblock", r.rpc("getnewaddress"), [t for t in txids if keep(t)])
    r.rpc("generateblock", r.miner, [])


def bare(r, name):
    """A node with no wallet."""
    t = Trader.__new__(Trader)
    t.rig, t.name, t.api, t.listen = r, name, port(), port()
    t.start()
    must(lambda: t.get("/v1/status")["state"] == "synced", name + " to sync")
    return t


def address(hrp, program=None, version=1):
    """A bech32 or bech32m address, of a random program unless one is given."""
    program = program or os.urandom(32 if version else 20)
    bits = "".join(f"{b:08b}" for b in program)
    bits += "0" * (-len(bits) % 5)
    data = [version] + [int(bits[i : i + 5], 2) for i in range(0, len(bits), 5)]
    check = 1
    for v in [ord(c) >> 5 for c in hrp] + [0] + [ord(c) & 31 for c in hrp] + data + [0] * 6:
        top = check >> 25
        check = (check & 0x1FFFFFF) << 5 ^ v
        for i, g in enumerate((0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3)):
            check ^= g if top >> i & 1 else 0
    check ^= 0x2BC830A3 if version else 1
    return (
        hrp
        + "1"
        + "".join("qpzry9x8gf2tvdw0s3jn54khce6mua7l"[d] for d in data + [check >> 5 * (5 - i) & 31 for i in range(6)])
    )


def spike_coins(r, count=50):
    """Confirmed coins that anyone can spend, for `spike`."""
    script = "0020" + hashlib.sha256(b"\x51").hexdigest()
    bare_tx = (
        "0200000000" + f"{count:02x}" + ((20_000_000).to_bytes(8, "little").hex() + "22" + script) * count + "00000000"
    )
    funded = r.rpc("fundrawtransaction", bare_tx, {"changePosition": count}, False)["hex"]
    txid = r.rpc("sendrawtransaction", r.rpc("signrawtransactionwithwallet", funded)["hex"])
    r.mine(1)
    return [(txid, n) for n in range(count)]


def spike(r, coins, rate=40):
    """Strangers' payments fill a mempool of 5 MB at `rate`, so that it drops what pays less."""
    script, outputs = "0020" + hashlib.sha256(b"\x51").hexdigest(), 2000
    each = (20_000_000 - rate * (43 * outputs + 60)) // outputs
    for txid, n in coins:
        tx = (
            "02000000000101"
            + bytes.fromhex(txid)[::-1].hex()
            + n.to_bytes(4, "little").hex()
            + "00ffffffff"
            + "fd"
            + outputs.to_bytes(2, "little").hex()
            + (each.to_bytes(8, "little").hex() + "22" + script) * outputs
            + "010151"
            + "00000000"
        )
        try:
            r.rpc("sendrawtransaction", tx)
        except RuntimeError as error:
            if "mempool" not in str(error):
                raise
            return
    raise RuntimeError("the mempool did not fill")


def bot(r, t, *args):
    """Starts examples/market_maker.rs: $MARKET_MAKER, the build beside the binary, or the one beside this file."""
    places = [
        os.environ.get("MARKET_MAKER", ""),
        os.path.dirname(BIN) + "/examples/market_maker",
        os.path.dirname(os.path.abspath(__file__)) + "/market_maker",
    ]
    found = [place for place in places if os.path.isfile(place)]
    if not found:
        raise RuntimeError(
            "build the example (`cargo build --release --example market_maker`), or name it in MARKET_MAKER"
        )
    return r.spawn("bot", [found[0], t.name, *map(str, args)])
