"""What the review's cases share: a mock trading partner that speaks Kestrel's wire (docs/wire.md,
docs/market-wire.md) to the rig's own processes on loopback, and raw base-chain transactions.
The mocks speak wire 7, and fall back to 4, 5 or 6 so that a case can be seen to fail on an earlier release. Standard library only."""

import hashlib
import hmac
import os
import socket
import struct
import threading
import time
import tomllib
from rig import must

sha = lambda b: hashlib.sha256(b).digest()
sha2 = lambda b: sha(sha(b))
u32 = lambda n: struct.pack("<I", n)
u64 = lambda n: struct.pack("<Q", n)
M32 = 0xFFFFFFFF

# ---- BLAKE3, for inputs of one chunk
IV = [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19]
QUARTERS = [
    (0, 4, 8, 12),
    (1, 5, 9, 13),
    (2, 6, 10, 14),
    (3, 7, 11, 15),
    (0, 5, 10, 15),
    (1, 6, 11, 12),
    (2, 7, 8, 13),
    (3, 4, 9, 14),
]
ror = lambda x, n: (x >> n | x << 32 - n) & M32


def _blake(cv, data, flags):
    assert len(data) <= 1024
    blocks = [data[i : i + 64] for i in range(0, len(data), 64)]
    for n, block in enumerate(blocks):
        m = list(struct.unpack("<16I", block.ljust(64, b"\0")))
        v = [*cv, *IV[:4], 0, 0, len(block), flags | (n == 0) | (10 if n == len(blocks) - 1 else 0)]
        for _ in range(7):
            for i, (a, b, c, d) in enumerate(QUARTERS):
                for x, r, t in ((m[2 * i], 16, 12), (m[2 * i + 1], 8, 7)):
                    v[a] = v[a] + v[b] + x & M32
                    v[d] = ror(v[d] ^ v[a], r)
                    v[c] = v[c] + v[d] & M32
                    v[b] = ror(v[b] ^ v[c], t)
            m = [m[i] for i in (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)]
        cv = [v[i] ^ v[i + 8] for i in range(8)]
    return cv


def derive_key(context, data):
    return struct.pack("<8I", *_blake(_blake(IV, context.encode(), 32), data, 64))


# ---- X25519 and ChaCha20-Poly1305
def x25519(k, u=b"\x09" + bytes(31)):
    p = 2**255 - 19
    k = int.from_bytes(k, "little") & (2**254 - 8) | 2**254
    x1 = int.from_bytes(u, "little") % 2**255
    x2, z2, x3, z3 = 1, 0, x1, 1
    for t in range(254, -1, -1):
        if k >> t & 1:
            x2, z2, x3, z3 = x3, z3, x2, z2
        a, b, c, d = x2 + z2, x2 - z2, x3 + z3, x3 - z3
        e = a * a - b * b
        x2, z2, x3, z3 = (
            a * a * b * b % p,
            e * (a * a + 121665 * e) % p,
            (d * a + c * b) ** 2 % p,
            x1 * (d * a - c * b) ** 2 % p,
        )
        if k >> t & 1:
            x2, z2, x3, z3 = x3, z3, x2, z2
    return (x2 * pow(z2, -1, p) % p).to_bytes(32, "little")


def _stream(key, nonce, length):
    out = b""
    while len(out) < length:
        s = list(struct.unpack("<16I", b"expand 32-byte k" + key + u32(len(out) // 64) + nonce))
        v = s[:]
        for a, b, c, d in QUARTERS * 10:
            for r, t in ((16, 20), (24, 25)):
                v[a] = v[a] + v[b] & M32
                v[d] = ror(v[d] ^ v[a], r)
                v[c] = v[c] + v[d] & M32
                v[b] = ror(v[b] ^ v[c], t)
        out += struct.pack("<16I", *(x + y & M32 for x, y in zip(v, s)))
    return out


def _xor(key, nonce, data):
    return bytes(x ^ y for x, y in zip(data, _stream(key, nonce, 64 + len(data))[64:]))


def seal(key, nonce, ad, plain):
    text, otk = _xor(key, nonce, plain), _stream(key, nonce, 32)
    r, acc = int.from_bytes(otk[:16], "little") & 0x0FFFFFFC0FFFFFFC0FFFFFFC0FFFFFFF, 0
    m = ad + bytes(-len(ad) % 16) + text + bytes(-len(text) % 16) + u64(len(ad)) + u64(len(text))
    for i in range(0, len(m), 16):
        acc = (acc + int.from_bytes(m[i : i + 16] + b"\1", "little")) * r % (2**130 - 5)
    return text + ((acc + int.from_bytes(otk[16:32], "little")) % 2**128).to_bytes(16, "little")


def unseal(key, nonce, sealed):
    return _xor(key, nonce, sealed[:-16])


mac = lambda key, data: hmac.digest(key, data, "sha256")


# ---- postcard
def var(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + var(n >> 7)


blob = lambda b: var(len(b)) + b


class Reader:
    def __init__(s, b):
        s.b = b

    def take(s, n):
        out, s.b = s.b[:n], s.b[n:]
        return out

    def var(s):
        b = s.take(1)[0]
        return b if b < 128 else b & 127 | s.var() << 7

    def blob(s):
        return s.take(s.var())

    def many(s, f):
        return [f() for _ in range(s.var())]

    def outpoint(s):
        return s.blob(), s.var()

    def txout(s):
        return s.var(), s.blob()

    def terms(s):
        return s.var(), s.var(), s.var()


def network(rig):
    """The network's id and its mark."""
    n = tomllib.load(open(rig.dir + "/launch/network.toml", "rb"))
    c, g = n["chain"], n["genesis"]
    h = lambda text: blob(bytes.fromhex(text)[::-1])
    mark = int(n["mark"], 16)
    b = var(["sha256d", "scrypt"].index(c["pow"])) + var(c["limit_bits"]) + var(c["spacing_s"])
    b += (
        var(["never", "bitcoin", "litecoin"].index(c["retarget"]))
        + var(c["period_blocks"])
        + var(len(c["version_floors"]))
    )
    b += b"".join(var(f["height"]) + var(2 * f["version"]) for f in c["version_floors"]) + bytes([mark])
    b += var(g["block"]["height"]) + h(g["block"]["hash"]) + h(g["txid"]) + var(len(g["allocations"]))
    b += b"".join(var(a["vout"]) + var(int(a["amount"])) + blob(script_of(a["owner"])) for a in g["allocations"])
    return derive_key("kestrel network id 1", b), mark


def script_of(address):
    """The script of a segwit address with any prefix."""
    d = ["qpzry9x8gf2tvdw0s3jn54khce6mua7l".index(c) for c in address.rsplit("1", 1)[1][:-6]]
    bits = "".join(f"{x:05b}" for x in d[1:])
    program = bytes(int(bits[i : i + 8], 2) for i in range(0, len(bits) - 7, 8))
    return bytes([d[0] and 0x50 + d[0], len(program)]) + program


class Visit:
    """An anonymous visitor's connection to one of the rig's own hosts: TLS 1.3 with a raw key, then frames."""

    def __init__(s, port, network_id, version, join=False):
        s.sock = socket.create_connection(("127.0.0.1", port), 25)
        s.file = s.sock.makefile("rb")
        s.calls, s.buffer = 0, b""
        be = lambda n, b: len(b).to_bytes(n, "big") + b
        ext = lambda kind, b: struct.pack(">H", kind) + be(2, b)
        secret = os.urandom(32)
        exts = (
            ext(43, b"\2\3\4")
            + ext(10, b"\0\2\0\x1d")
            + ext(13, b"\0\2\x08\x07")
            + ext(20, b"\1\2")
            + ext(51, be(2, ext(29, x25519(secret))))
        )
        said = b"\1" + be(3, b"\3\3" + os.urandom(32) + b"\0" + b"\0\2\x13\3" + b"\1\0" + be(2, exts))
        s.sock.sendall(b"\x16\3\1" + be(2, said))
        hello = s.record()[1]
        said += hello
        at = hello.index(b"\0\x33\0\x24\0\x1d\0\x20") + 8
        label = lambda key, name, context=b"", n=32: mac(
            key, struct.pack(">H", n) + be(1, b"tls13 " + name) + be(1, context) + b"\1"
        )[:n]
        keys = lambda key: [label(key, b"key"), label(key, b"iv", n=12), 0]
        stage = mac(label(mac(bytes(32), bytes(32)), b"derived", sha(b"")), x25519(secret, hello[at : at + 32]))
        mine = label(stage, b"c hs traffic", sha(said))
        s.out, s.inn = keys(mine), keys(label(stage, b"s hs traffic", sha(said)))
        while said[-36:-32] != b"\x14\0\0\x20":
            said += s.receive()
        s.send(b"\x14" + be(3, mac(label(mine, b"finished"), sha(said))), 22)
        master = mac(label(stage, b"derived", sha(b"")), bytes(32))
        s.out, s.inn = (keys(label(master, side + b" ap traffic", sha(said))) for side in (b"c", b"s"))
        s.frame(
            b"\0" + var(version) + network_id + b"\1\0" + bytes([join]) + b"\0\0\0" + bytes(3 if version > 4 else 2)
        )

    def record(s):
        head = s.file.read(5)
        if len(head) < 5:
            raise RuntimeError("the host hung up")
        return head[0], s.file.read(int.from_bytes(head[3:], "big"))

    def nonce(s, keys):
        keys[2] += 1
        return (int.from_bytes(keys[1], "big") ^ keys[2] - 1).to_bytes(12, "big")

    def send(s, data, kind=23):
        head = b"\x17\3\3" + struct.pack(">H", len(data) + 17)
        s.sock.sendall(head + seal(s.out[0], s.nonce(s.out), head, data + bytes([kind])))

    def receive(s):
        while (r := s.record())[0] != 23:
            pass
        return unseal(s.inn[0], s.nonce(s.inn), r[1]).rstrip(b"\0")[:-1]

    def frame(s, message):
        s.send(struct.pack(">I", len(message)) + message)

    def message(s):
        while len(s.buffer) < 4 or len(s.buffer) < 4 + (n := int.from_bytes(s.buffer[:4], "big")):
            s.buffer += s.receive()
        r, s.buffer = Reader(s.buffer[4 : 4 + n]), s.buffer[4 + n :]
        return r

    def ask(s, service, body):
        s.calls += 1
        s.frame(b"\x16" + var(s.calls) + var(service) + blob(body))
        while True:
            r = s.message()
            if r.var() == 23 and r.var() == s.calls:
                return r.blob() if r.var() else None


def version_of(rig):
    """The wire version of the rig's provider, which names it to a caller that has another."""
    r = Visit(rig.pport, network(rig)[0], 6).message()
    return r.var() if r.var() == 1 else 6


def noise(maker, ephemeral):
    """The chaining key and the hash of a Noise NK handshake, after the caller's ephemeral key."""
    h = ck = b"Noise_NK_25519_ChaChaPoly_SHA256"
    for part in (b"kestrel live swap 1", maker, ephemeral):
        h = sha(h + part)
    return ck, h


def mix(ck, dh):
    t = mac(ck, dh)
    a = mac(t, b"\1")
    return a, mac(t, a + b"\2")


# ---- secp256k1, Schnorr and transactions
P, N = 2**256 - 2**32 - 977, 0xFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFEBAAEDCE6AF48A03BBFD25E8CD0364141
G = (
    0x79BE667EF9DCBBAC55A06295CE870B07029BFCDB2DCE28D959F2815B16F81798,
    0x483ADA7726A3C4655DA4FBFC0E1108A8FD17B448A68554199C47D08FFB10D4B8,
)


def _add(a, b):
    if not a:
        return b
    m = 3 * a[0] ** 2 * pow(2 * a[1], -1, P) if a == b else (b[1] - a[1]) * pow(b[0] - a[0], -1, P)
    x = (m * m - a[0] - b[0]) % P
    return x, (m * (a[0] - x) - a[1]) % P


def _times(k):
    r, g = None, G
    for i in range(256):
        if k >> i & 1:
            r = _add(r, g)
        g = _add(g, g)
    return r


def _even(k):
    r = _times(k)
    return (N - k if r[1] & 1 else k), r[0].to_bytes(32, "big")


tagged = lambda tag, b: sha(sha(tag.encode()) * 2 + b)


class Key:
    def __init__(s, secret=None):
        s.d, s.x = _even(secret or int.from_bytes(os.urandom(31), "big"))
        s.script = b"\x51\x20" + s.x

    def sign(s, digest):
        k, r = _even(int.from_bytes(sha(os.urandom(32)), "big") % N)
        return r + ((k + int.from_bytes(tagged("BIP0340/challenge", r + s.x + digest), "big") * s.d) % N).to_bytes(
            32, "big"
        )


def size(n):
    return bytes([n]) if n < 253 else b"\xfd" + struct.pack("<H", n) if n < 65536 else b"\xfe" + u32(n)


sized = lambda b: size(len(b)) + b
txout = lambda o: u64(o[0]) + sized(o[1])
point = lambda o: o[0] + u32(o[1])
SEQUENCE = u32(0xFFFFFFFD)


def plain(ins, outs, witnesses=None):
    """`ins` are (txid in hash order, vout), and `outs` (value, script)."""
    body = (
        size(len(ins))
        + b"".join(point(i) + b"\0" + SEQUENCE for i in ins)
        + size(len(outs))
        + b"".join(map(txout, outs))
    )
    if witnesses is None:
        return u32(2) + body + u32(0)
    return u32(2) + b"\0\1" + body + b"".join(b"\1" + sized(w) for w in witnesses) + u32(0)


def sighash(ins, prevouts, outs, index):
    parts = [
        map(point, ins),
        (u64(p[0]) for p in prevouts),
        (sized(p[1]) for p in prevouts),
        (SEQUENCE for _ in ins),
        map(txout, outs),
    ]
    return tagged(
        "TapSighash", b"\0\0" + u32(2) + u32(0) + b"".join(sha(b"".join(p)) for p in parts) + b"\0" + u32(index)
    )


def with_payload(ins, outs, body, mark):
    """Adds the carrier as the last output, with a nonce that marks the transaction."""
    for nonce in range(1 << 20):
        data = b"KST" + body + u32(nonce)
        every = outs + [(0, b"\x6a" + bytes([len(data)]) + data)]
        if sha2(plain(ins, every))[0] == mark:
            return every


def transfer(remainder, amounts):
    return b"\1" + var(remainder) + b"".join(var(v) + var(a) for v, a in amounts)


def fund(rig, script, value):
    """Has the rig's miner pay `script`, and gives the outpoint. It is not yet mined."""
    raw = (u32(2) + b"\0\1" + txout((value, script)) + u32(0)).hex()
    funded = rig.rpc("fundrawtransaction", raw, {"changePosition": 1}, False)["hex"]
    return bytes.fromhex(rig.rpc("sendrawtransaction", rig.rpc("signrawtransactionwithwallet", funded)["hex"]))[::-1], 0


class Taker:
    """Buys from the one live quote in the book, as docs/market-wire.md says."""

    def __init__(s, rig):
        s.rig, s.key = rig, Key()
        s.id, s.mark = network(rig)
        s.version = version_of(rig)
        must(s.find, "the quote to be listed", 30)

    def find(s):
        draw = b"\0\0" if s.version > 5 else b""
        r = Reader(Visit(s.rig.pport, s.id, s.version).ask(1, b"\2\3" + var(2**63) + draw) or b"\2\0")
        r.take(1)
        if not r.var() or r.var() != 1:
            return False
        s.maker = r.take(32)

        def route():
            if r.var() == 0:
                r.take(8 if s.version > 4 else 1)
                return s.rig.pport, r.take(16)
            r.take(16 if r.var() else 4)
            return r.var(), r.take(16)

        s.routes = r.many(route)
        if r.var():
            s.quote, s.rate = r.var(), r.terms()
            return bool(s.routes)

    def call(s, request):
        """As a real taker does, it asks again while the maker says `Wait`."""
        end = time.time() + 9
        while (r := s.exchange(request)).b == b"\3\0" and time.time() < end:
            time.sleep(0.5)
        return r

    def exchange(s, request):
        """One Noise NK exchange with the maker, through its first host."""
        e = os.urandom(32)
        ck, h = noise(s.maker, x25519(e))
        ck, k = mix(ck, x25519(e, s.maker))
        port, slot = s.routes[0]
        reply = Visit(port, s.id, s.version).ask(
            1, b"\2\1" + slot + blob(x25519(e) + seal(k, bytes(12), h, b"\2" + request))
        )
        if not reply:
            raise RuntimeError("the maker did not answer")
        return Reader(unseal(mix(ck, x25519(e, reply[:32]))[1], bytes(12), reply[32:])[1:])

    def buy(s, tokens, coin, value=None, fee_rate=10):
        """Offers to pay with `coin`, which it says is worth `value`, or else just enough for `fee_rate`.
        Gives the maker's reply: "signed", or its refusal."""
        ticket, price = os.urandom(32), -(-s.rate[2] * tokens // s.rate[1])
        digest = derive_key("kestrel voucher 1", s.id + point(coin) + b"\2" + blob(b"bond") + s.maker + ticket)
        bond = blob(coin[0]) + var(coin[1]) + var(value or 1) + blob(s.key.script) + s.key.sign(digest)
        r = s.call(b"\0" + ticket + var(s.quote) + b"\1" + var(tokens) + var(price) + bond)
        if r.var() != 0:
            raise RuntimeError("the maker gave no share: " + r.b.hex())
        r.var()
        r.terms()
        theirs = r.many(lambda: (r.outpoint(), r.txout()))
        wanted = r.many(lambda: (r.txout(), r.var()))
        paid = [wanted[0], ((3300, s.key.script), tokens), *wanted[1:]]
        ins, outs = [i for i, _ in theirs] + [coin], [o for o, _ in paid]
        short = sum(o[0] for o in outs) + 3300 - sum(p[0] for _, p in theirs)
        fee = fee_rate * (12 + 58 * len(ins) + 43 * (len(outs) + 1) + 32)
        value = value or short + fee
        outs.append((3300 + (value - short - fee if value < 2**53 else 0), s.key.script))
        outs = with_payload(ins, outs, transfer(len(outs) - 1, [(v, t) for v, (_, t) in enumerate(paid) if t]), s.mark)
        prevouts = [p for _, p in theirs] + [(value, s.key.script)]
        field = lambda key, b: sized(bytes([key])) + sized(b)
        witness = field(8, b"\1" + sized(s.key.sign(sighash(ins, prevouts, outs, len(theirs)))))
        psbt = (
            b"psbt\xff"
            + field(0, plain(ins, outs))
            + b"\0"
            + b"\0".join(field(1, txout(p)) for p in prevouts)
            + witness
            + b"\0" * (1 + len(outs))
        )
        r = s.call(b"\1" + ticket + blob(psbt))
        s.txid = sha2(plain(ins, outs))[::-1].hex()
        return "signed" if r.var() == 2 else ["wait", "gone", "unable", "unsound", "lapsed", "full chain"][r.var()]

    def prove_sound(s):
        """A refusal shows nothing unless the same mock can get an honest swap signed and relayed."""
        coin = fund(s.rig, s.key.script, 10**7)
        s.rig.mine(1)
        time.sleep(3)
        must(s.find, "the quote to be listed", 30)
        if (reply := s.buy(100, coin, value=10**7)) != "signed":
            raise RuntimeError(f"the maker refuses the mock's honest swap too ({reply})")
        must(lambda: s.txid in s.rig.rpc("getrawmempool"), "the mock's honest swap to be relayed", 15)


def maker_with_quote(rig, coin=1):
    """The issuer, with base coin and a live quote to sell 1,000 KST."""
    maker = rig.launch()
    rig.rpc("sendtoaddress", maker.addresses()["coin_address"], coin)
    rig.mine(1)
    maker.caught_up()
    code, text = maker.cli("sell", "1000", "--for", "0.1", "--live", "--yes", "--fee-budget", "0")
    if code:
        raise RuntimeError("no quote: " + text)
    return maker


def spend(rig, key, coin, value, outs):
    """Sends a transaction that spends one of `key`'s coins, and gives its txid."""
    witness = key.sign(sighash([coin], [(value, key.script)], outs, 0))
    return bytes.fromhex(rig.rpc("sendrawtransaction", plain([coin], outs, [witness]).hex()))[::-1]


def token_address(script):
    data = [1] + [int(("".join(f"{b:08b}" for b in script[2:]) + "0000")[i : i + 5], 2) for i in range(0, 260, 5)]
    check = 1
    for value in [3, 3, 3, 0, 11, 19, 20] + data + [0] * 6:
        top, check = check >> 25, (check & 0x1FFFFFF) << 5 ^ value
        for i, g in enumerate((0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3)):
            check ^= g * (top >> i & 1)
    return "kst1" + "".join(
        "qpzry9x8gf2tvdw0s3jn54khce6mua7l"[d]
        for d in data + [(check ^ 0x2BC830A3) >> 5 * (5 - i) & 31 for i in range(6)]
    )


def key_of(words, path):
    """The taproot key at a BIP32 path of the rig's own test words."""
    node = hmac.digest(b"Bitcoin seed", hashlib.pbkdf2_hmac("sha512", words.encode(), b"mnemonic", 2048), "sha512")
    k, chain = int.from_bytes(node[:32], "big"), node[32:]
    for step in path:
        x, y = _times(k)
        data = b"\0" + k.to_bytes(32, "big") if step >> 31 else bytes([2 + y % 2]) + x.to_bytes(32, "big")
        node = hmac.digest(chain, data + struct.pack(">I", step), "sha512")
        k, chain = (k + int.from_bytes(node[:32], "big")) % N, node[32:]
    k, x = _even(k)
    return Key((k + int.from_bytes(tagged("TapTweak", x), "big")) % N)


def read_plain(raw):
    """The inputs and outputs of a short transaction without witnesses."""
    r = Reader(raw[4:])
    number = lambda n: int.from_bytes(r.take(n), "little")
    return [(r.take(32), number(4), r.take(5))[:2] for _ in range(number(1))], [
        (number(8), r.take(number(1))) for _ in range(number(1))
    ]


def share(tokens, price, inputs, outputs, parents=()):
    """A `Firm` reply of a seller. `inputs` are (outpoint, output), and `outputs` (output, tokens)."""
    out = lambda o: var(o[0]) + blob(o[1])
    return (
        b"\0\1\1"
        + var(tokens)
        + var(price)
        + var(len(inputs))
        + b"".join(blob(i[0]) + var(i[1]) + out(o) for i, o in inputs)
        + var(len(outputs))
        + b"".join(out(o) + var(t) for o, t in outputs)
        + var(1000)
        + var(len(parents))
        + b"".join(map(blob, parents))
    )


class Maker:
    """Lists a live quote to sell at the rig's provider, on the entry at `stake`, and gives takers `answer`'s replies."""

    def __init__(s, rig, key, stake, tokens, price, answer):
        (s.id, _), s.secret, s.answer, s.asked = network(rig), os.urandom(32), answer, 0
        s.version = version_of(rig)
        s.link, lodging, height = Visit(rig.pport, s.id, s.version, join=True), os.urandom(32), rig.rpc("getblockcount")
        if s.link.ask(1, b"\2\0" + lodging) is None:
            raise RuntimeError("the provider would not lodge the maker")
        quote = b"\1\1" + var(tokens) + var(price) + b"\1" + var(tokens) + var(600) + b"\0"
        roster = tomllib.load(open(rig.dir + "/launch/network.toml", "rb"))["roster"]["providers"]
        host = bytes.fromhex(roster[0]["key"])[:8] if s.version > 4 else b"\0"
        signed = (
            x25519(s.secret)
            + b"\1\0"
            + host
            + derive_key("kestrel slot 1", lodging)[:16]
            + b"\1"
            + quote
            + var(height + 12)
            + b"\1"
        )
        s.listing = (
            b"\1"
            + signed
            + blob(stake[0])
            + var(stake[1])
            + key.sign(derive_key("kestrel voucher 1", s.id + point(stake) + b"\2" + signed))
            + b"\0"
        )
        s.tell(b"\2" + var(height) + b"\1" + struct.pack("<8I", *_blake(IV, b"\2" + s.listing, 0))[:12])
        s.link.sock.settimeout(None)
        threading.Thread(target=s.serve, daemon=True).start()

    def tell(s, note):
        s.link.frame(b"\x18\1" + blob(b"\2" + note))

    def reply(s, request):
        """A `Ping` gets its `Pong`, and does not count as being asked. A firm ends with an empty tag."""
        if request == b"\2":
            return b"\4"
        s.asked += 1
        reply = s.answer(Reader(request))
        return reply + b"\0" if reply[0] == 0 and s.version > 4 else reply

    def serve(s):
        try:
            while True:
                r = s.link.message()
                kind = r.var()
                if kind == 24 and r.var() == 1 and r.blob()[:2] == b"\2\3":
                    s.tell(b"\4\1" + s.listing)
                if kind != 22:
                    continue
                call, _, sealed = r.var(), r.var(), Reader(r.blob()[2:]).blob()
                ck, h = noise(x25519(s.secret), sealed[:32])
                ck, k = mix(ck, x25519(s.secret, sealed[:32]))
                e = os.urandom(32)
                reply = b"\2" + s.reply(unseal(k, bytes(12), sealed[32:])[1:])
                body = x25519(e) + seal(
                    mix(ck, x25519(e, sealed[:32]))[1], bytes(12), sha(sha(h + sealed[32:]) + x25519(e)), reply
                )
                s.link.frame(b"\x17" + var(call) + b"\1" + blob(body))
        except (OSError, RuntimeError):
            pass
