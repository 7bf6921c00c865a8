"""Additions to rig.py: bare nodes, a SOCKS5 stand-in, and just enough BIP32, taproot and PSBT to play other wallets."""

import hmac
import re
import select
import struct
import threading
from rig import *

CONTROL = bool(os.environ.get("CONTROL"))


class Node(Trader):
    """A node with no wallet yet, and with any further flags."""

    def __init__(s, rig, name, *flags, wait=True):
        s.rig, s.name, s.api, s.listen, s.flags = rig, name, port(), port(), flags
        s.start()
        if wait:
            must(s.is_synced, name + " to sync")

    def start(s):
        s.proc = s.rig.spawn(
            s.name,
            [
                BIN,
                "node",
                "--data-dir",
                s.name,
                "--network",
                "launch/network.toml",
                "--listen",
                f"127.0.0.1:{s.listen}",
                "--api",
                f"127.0.0.1:{s.api}",
                *s.flags,
            ],
        )

    def is_synced(s):
        return s.get("/v1/status")["state"] == "synced"


def write(r, name, text):
    with open(f"{r.dir}/{name}", "w", newline="") as file:
        file.write(text)
    return name


def fund(r, trader, *coins):
    for amount in coins:
        r.rpc("sendtoaddress", trader.addresses()["coin_address"], amount)
    r.mine(1)
    trader.caught_up()


def watcher(r, owner):
    node = Node(r, "watcher")
    node.post("/v1/wallet/watch", descriptors=owner.get("/v1/wallet")["descriptors"])
    node.caught_up()
    return node


class Socks:
    """A proxy on loopback that, like Tor, has one circuit for each password. The first `stalled` circuits never answer."""

    def __init__(s, stalled=0):
        s.stalled, s.circuits, s.calls = stalled, [], []
        s.server = socket.create_server(("127.0.0.1", 0))
        s.address = f"127.0.0.1:{s.server.getsockname()[1]}"
        threading.Thread(target=s.listen, daemon=True).start()

    def listen(s):
        while True:
            threading.Thread(target=s.serve, args=(s.server.accept()[0],), daemon=True).start()

    def serve(s, near):
        take = lambda n: near.recv(n, socket.MSG_WAITALL)
        try:
            take(take(2)[1])
            near.sendall(b"\5\2")
            take(take(2)[1])
            password = take(take(1)[0])
            near.sendall(b"\1\0")
            kind = take(4)[3]
            take({1: 4, 4: 16}.get(kind) or take(1)[0])
            to = int.from_bytes(take(2), "big")
            if password not in s.circuits:
                s.circuits.append(password)
            circuit = s.circuits.index(password)
            s.calls.append(circuit)
            if circuit < s.stalled:
                # Tor retires a circuit only if a stream is still waiting on it after 10 s.
                if select.select([near], [], [], 10)[0]:
                    return
                s.circuits[circuit] = None
            with socket.create_connection(("127.0.0.1", to)) as far:
                near.sendall(b"\5\0\0\1" + bytes(6))
                while True:
                    for end in select.select([near, far], [], [])[0]:
                        data = end.recv(65536)
                        if not data:
                            return
                        (far if end is near else near).sendall(data)
        except (OSError, IndexError):
            pass
        finally:
            near.close()


P, N = 2**256 - 2**32 - 977, 0xFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFEBAAEDCE6AF48A03BBFD25E8CD0364141
num, b32 = lambda b: int.from_bytes(b, "big"), lambda n: n.to_bytes(32, "big")
sha = lambda b: hashlib.sha256(b).digest()
tagged = lambda tag, b: sha(2 * sha(tag.encode()) + b)


def lift(x, odd=0):
    y = pow(x**3 + 7, (P + 1) // 4, P)
    return x, y if y % 2 == odd else P - y


G = lift(0x79BE667EF9DCBBAC55A06295CE870B07029BFCDB2DCE28D959F2815B16F81798)


def add(a, b):
    if a is None:
        return b
    slope = 3 * a[0] ** 2 * pow(2 * a[1], -1, P) if a == b else (b[1] - a[1]) * pow(b[0] - a[0], -1, P)
    x = (slope**2 - a[0] - b[0]) % P
    return x, (slope * (a[0] - x) - a[1]) % P


def point(k):
    total, double = None, G
    while k:
        total, double, k = add(total, double) if k & 1 else total, add(double, double), k >> 1
    return total


packed = lambda p: bytes([2 + p[1] % 2]) + b32(p[0])


def address_under(xpub, *steps):
    """The BIP86 address of the key that lies at these steps under an extended public key."""
    n = 0
    for c in xpub:
        n = n * 58 + "123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz".index(c)
    raw = n.to_bytes(82, "big")
    code, key = raw[13:45], lift(num(raw[46:78]), raw[45] - 2)
    for step in steps:
        out = hmac.digest(code, packed(key) + struct.pack(">I", step), "sha512")
        key, code = add(key, point(num(out[:32]))), out[32:]
    x = add(lift(key[0]), point(num(tagged("TapTweak", b32(key[0])))))[0]
    data, check = [1] + [(x << 4) >> 5 * i & 31 for i in range(51, -1, -1)], 1
    for value in [ord(c) >> 5 for c in "rltc"] + [0] + [ord(c) & 31 for c in "rltc"] + data + [0] * 6:
        top, check = check >> 25, (check & 0x1FFFFFF) << 5 ^ value
        for i, g in enumerate([0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3]):
            check ^= g * (top >> i & 1)
    data += [(check ^ 0x2BC830A3) >> 5 * i & 31 for i in range(5, -1, -1)]
    return "rltc1" + "".join("qpzry9x8gf2tvdw0s3jn54khce6mua7l"[d] for d in data)


def secret_at(words, path):
    out = hmac.digest(
        b"Bitcoin seed", hashlib.pbkdf2_hmac("sha512", " ".join(words.split()).encode(), b"mnemonic", 2048), "sha512"
    )
    key, code = num(out[:32]), out[32:]
    for step in path:
        out = hmac.digest(
            code, (b"\0" + b32(key) if step >> 31 else packed(point(key))) + struct.pack(">I", step), "sha512"
        )
        key, code = (key + num(out[:32])) % N, out[32:]
    return key


sized = lambda b: count(len(b)) + b
count = lambda n: bytes([n]) if n < 253 else b"\xfd" + struct.pack("<H", n)


class Reader:
    def __init__(s, data):
        s.data, s.at = data, 0

    def take(s, n):
        s.at += n
        return s.data[s.at - n : s.at]

    def count(s):
        n = s.take(1)[0]
        return n if n < 253 else struct.unpack("<H", s.take(2))[0]

    def sized(s):
        return s.take(s.count())


class Psbt:
    def __init__(s, text):
        r, s.maps = Reader(base64.b64decode(text)[5:]), []
        while r.at < len(r.data):
            s.maps.append({})
            while key := r.sized():
                s.maps[-1][key] = r.sized()
        r = Reader(s.maps[0][b"\0"])
        s.version = r.take(4)
        s.inputs = [(r.take(36), r.sized(), r.take(4)) for _ in range(r.count())]
        s.outputs = [r.take(8) + sized(r.sized()) for _ in range(r.count())]
        s.lock_time, s.fields = r.take(4), s.maps[1 : 1 + len(s.inputs)]

    def sign(s, words, usual=0):
        """Signs by the key path, with the type that an input names, or else with the signer's `usual` one."""
        even = lambda k: k if point(k)[1] % 2 == 0 else N - k
        for at, fields in enumerate(s.fields):
            kind, spent = fields.get(b"\3", [usual])[0], [f[b"\1"] for f in s.fields]
            origin = next(v for k, v in fields.items() if k[0] == 0x16)[5:]
            key = even(secret_at(words, struct.unpack(f"<{len(origin) // 4}I", origin)))
            key = even((key + num(tagged("TapTweak", b32(point(key)[0])))) % N)
            if kind == 0x83:
                body = b"\0" + s.inputs[at][0] + spent[at] + s.inputs[at][2] + sha(s.outputs[at])
            else:
                lists = [
                    [i[0] for i in s.inputs],
                    [o[:8] for o in spent],
                    [o[8:] for o in spent],
                    [i[2] for i in s.inputs],
                    s.outputs,
                ]
                body = b"".join(sha(b"".join(parts)) for parts in lists) + b"\0" + struct.pack("<I", at)
            message = tagged("TapSighash", bytes([0, kind]) + s.version + s.lock_time + body)
            nonce = even(num(os.urandom(32)) % N)
            x = b32(point(nonce)[0])
            proof = (nonce + num(tagged("BIP0340/challenge", x + b32(point(key)[0]) + message)) * key) % N
            fields[b"\x13"] = x + b32(proof) + (bytes([kind]) if kind else b"")
        return s

    def text(s):
        maps = (b"".join(sized(k) + sized(v) for k, v in fields.items()) + b"\0" for fields in s.maps)
        return base64.b64encode(b"psbt\xff" + b"".join(maps)).decode()

    def finished(s):
        witnesses = b"".join(b"\1" + sized(fields[b"\x13"]) for fields in s.fields)
        return (s.version + b"\0\1" + s.maps[0][b"\0"][4:-4] + witnesses + s.lock_time).hex()


def batch(r, method, all_params):
    c = http.client.HTTPConnection("127.0.0.1", r.rport, timeout=300)
    auth = base64.b64encode(open(r.cookie, "rb").read().strip()).decode()
    c.request(
        "POST",
        "/",
        json.dumps([{"id": 0, "method": method, "params": p} for p in all_params]),
        {"Authorization": "Basic " + auth},
    )
    replies = json.loads(c.getresponse().read())
    c.close()
    for reply in replies:
        if reply["error"]:
            raise RuntimeError(f"{method}: {reply['error']['message']}")
    return [reply["result"] for reply in replies]


class Strangers:
    """Mines many coins that need no signature, with which to crowd the mempool later."""

    SCRIPT, WIDTH, VALUE = b"\0\x20" + sha(b"\x51"), 2000, 100_000

    def __init__(s, r, coins):
        s.rig, fans = r, -(-coins // s.WIDTH)
        each = s.WIDTH * s.VALUE + 1_000_000
        address = r.rpc("decodescript", s.SCRIPT.hex())["addresses"][0]
        txid = r.rpc("sendtoaddress", address, (fans * each + 100_000) / 1e8)
        vout = next(
            o["n"] for o in r.rpc("getrawtransaction", txid, True)["vout"] if o["scriptPubKey"]["hex"] == s.SCRIPT.hex()
        )
        root, s.fans = r.rpc("sendrawtransaction", s.spend(txid, vout, [each] * fans)), []
        for n in range(fans):
            if n % 10 == 0:
                r.mine(1)
            s.fans.append(r.rpc("sendrawtransaction", s.spend(root, n, [s.VALUE] * s.WIDTH)))
        while r.rpc("getrawmempool"):
            r.mine(1)

    def spend(s, txid, vout, values):
        outputs = count(len(values)) + b"".join(struct.pack("<Q", value) + sized(s.SCRIPT) for value in values)
        return (
            b"\2\0\0\0\0\1\1"
            + bytes.fromhex(txid)[::-1]
            + struct.pack("<I", vout)
            + b"\0\xff\xff\xff\xff"
            + outputs
            + b"\1\1\x51"
            + bytes(4)
        ).hex()

    def crowd(s):
        for fan in s.fans:
            batch(s.rig, "sendrawtransaction", ([s.spend(fan, n, [49_800] * 2)] for n in range(s.WIDTH)))
