"""A mock provider for the scripted network of rig_check. It holds one roster key, which the rig itself made, and speaks wire 7 over TCP on loopback.
It passes each caller on to one of the rig's real providers, and a case changes what it likes on the way. Needs the `cryptography` package."""

import tomllib
from rig_check import *
from rig_review import var, blob, mac, sha, derive_key, script_of, _blake, IV, QUARTERS, M32, ror

try:
    from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
    from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
    from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305
except ImportError:
    print("SETUP ERROR: the Python package `cryptography` is missing")
    sys.exit(2)

be = lambda n, b: len(b).to_bytes(n, "big") + b
ext = lambda kind, b: struct.pack(">H", kind) + be(2, b)
label = lambda key, name, context=b"", n=32: mac(
    key, struct.pack(">H", n) + be(1, b"tls13 " + name) + be(1, context) + b"\1"
)[:n]
option = lambda b: b"\0" if b is None else b"\1" + b
many = lambda items: var(len(items)) + b"".join(items)
block_id = lambda b: var(b.height) + blob(b.id)


def header_of(b):
    v, previous, root, t, bits, nonce = struct.unpack("<I32s32sIII", b.header)
    return var(2 * v) + blob(previous) + blob(root) + var(t) + var(bits) + var(nonce)


def thread(f, *a):
    threading.Thread(target=f, args=a, daemon=True).start()


class R:
    """Reads postcard."""

    def __init__(s, b):
        s.b, s.at = b, 0

    def take(s, n):
        s.at += n
        return s.b[s.at - n : s.at]

    def var(s):
        b = s.take(1)[0]
        return b if b < 128 else b & 127 | s.var() << 7

    def blob(s):
        return s.take(s.var())

    def many(s, f):
        return [f() for _ in range(s.var())]

    def option(s, f):
        return f() if s.var() else None

    def raw(s, f):
        at = s.at
        f()
        return s.b[at : s.at]

    def block(s):
        return s.raw(lambda: (s.var(), s.blob()))

    def annex(s):
        return s.option(lambda: (s.take(16), s.option(s.var), s.option(lambda: (s.var(), s.var(), s.take(16)))))

    def dissents(s):
        return s.many(lambda: (s.block(), s.var()))

    def rest(s):
        return s.b[s.at :]


class Link:
    """TLS 1.3 with a raw key, and then frames."""

    def __init__(s, sock):
        s.sock, s.file, s.buffer, s.lock = sock, sock.makefile("rb"), bytearray(), threading.Lock()
        sock.setsockopt(6, socket.TCP_NODELAY, 1)

    def record(s):
        head = s.file.read(5)
        if len(head) < 5:
            raise EOFError
        body = s.file.read(int.from_bytes(head[3:], "big"))
        if len(body) < int.from_bytes(head[3:], "big"):
            raise EOFError
        return head, body

    def keys(s, secret):
        return [ChaCha20Poly1305(label(secret, b"key")), int.from_bytes(label(secret, b"iv", n=12), "big"), 0]

    def nonce(s, k):
        k[2] += 1
        return (k[1] ^ k[2] - 1).to_bytes(12, "big")

    def write(s, data, kind=23):
        with s.lock:
            out = []
            for i in range(0, len(data), 16000):
                part = data[i : i + 16000] + bytes([kind])
                head = b"\x17\3\3" + struct.pack(">H", len(part) + 16)
                out += [head, s.out[0].encrypt(s.nonce(s.out), part, head)]
            s.sock.sendall(b"".join(out))

    def read(s):
        while (r := s.record())[0][0] != 23:
            pass
        plain = s.inn[0].decrypt(s.nonce(s.inn), r[1], r[0]).rstrip(b"\0")
        if plain[-1] == 21:
            raise EOFError
        return plain[:-1]

    def stage(s, secret, theirs):
        return mac(
            label(mac(bytes(32), bytes(32)), b"derived", sha(b"")),
            secret.exchange(X25519PublicKey.from_public_bytes(theirs)),
        )

    def finish(s, stage, said, sides):
        master = mac(label(stage, b"derived", sha(b"")), bytes(32))
        s.out, s.inn = (s.keys(label(master, side + b" ap traffic", sha(said))) for side in sides)
        return s

    def call(s):
        secret = X25519PrivateKey.generate()
        exts = (
            ext(43, b"\2\3\4")
            + ext(10, b"\0\2\0\x1d")
            + ext(13, b"\0\2\x08\x07")
            + ext(20, b"\1\2")
            + ext(51, be(2, ext(29, secret.public_key().public_bytes_raw())))
        )
        said = b"\1" + be(3, b"\3\3" + os.urandom(32) + b"\0\0\2\x13\3\1\0" + be(2, exts))
        s.sock.sendall(b"\x16\3\1" + be(2, said))
        hello = s.record()[1]
        said += hello
        at = hello.index(b"\0\x33\0\x24\0\x1d\0\x20") + 8
        stage = s.stage(secret, hello[at : at + 32])
        mine = label(stage, b"c hs traffic", sha(said))
        s.out, s.inn = s.keys(mine), s.keys(label(stage, b"s hs traffic", sha(said)))
        while said[-36:-32] != b"\x14\0\0\x20":
            said += s.read()
        s.write(b"\x14" + be(3, mac(label(mine, b"finished"), sha(said))), 22)
        return s.finish(stage, said, (b"c", b"s"))

    def accept(s, key):
        said = s.record()[1]
        r = R(said)
        part = lambda n: r.take(int.from_bytes(r.take(n), "big"))
        r.take(38)
        session = part(1)
        part(2)
        part(1)
        r.take(2)
        exts = {}
        while r.rest():
            kind = int.from_bytes(r.take(2), "big")
            exts[kind] = part(2)
        secret = X25519PrivateKey.generate()
        hello = b"\2" + be(
            3,
            b"\3\3"
            + os.urandom(32)
            + be(1, session)
            + b"\x13\3\0"
            + be(2, ext(43, b"\3\4") + ext(51, ext(29, secret.public_key().public_bytes_raw()))),
        )
        s.sock.sendall(b"\x16\3\3" + be(2, hello))
        said += hello
        stage = s.stage(secret, exts[51][-32:])
        at = len(said)
        mine = label(stage, b"s hs traffic", sha(said))
        s.out, s.inn = s.keys(mine), s.keys(label(stage, b"c hs traffic", sha(said)))
        s.is_provider = 19 in exts
        said += (
            b"\x08"
            + be(3, be(2, ext(20, b"\2") + s.is_provider * ext(19, b"\2")))
            + s.is_provider * (b"\x0d" + be(3, b"\0" + be(2, ext(13, b"\0\2\x08\x07"))))
        )
        said += b"\x0b" + be(
            3,
            b"\0"
            + be(3, be(3, bytes.fromhex("302a300506032b6570032100") + key.public_key().public_bytes_raw()) + b"\0\0"),
        )
        said += b"\x0f" + be(
            3, b"\x08\x07" + be(2, key.sign(b" " * 64 + b"TLS 1.3, server CertificateVerify\0" + sha(said)))
        )
        said += b"\x14" + be(3, mac(label(mine, b"finished"), sha(said)))
        s.write(said[at:], 22)
        theirs = b""
        while theirs[-36:-32] != b"\x14\0\0\x20":
            theirs += s.read()
        return s.finish(stage, said, (b"s", b"c"))

    def send(s, *messages):
        try:
            s.write(b"".join(be(4, m) for m in messages))
        except OSError:
            pass

    def next(s):
        while len(s.buffer) < 4 or len(s.buffer) < 4 + (n := int.from_bytes(s.buffer[:4], "big")):
            s.buffer += s.read()
        m = bytes(s.buffer[4 : 4 + n])
        del s.buffer[: 4 + n]
        return m

    def close(s):
        try:
            s.sock.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def dial(host):
    sock = socket.create_connection(("127.0.0.1", host.listen), 10)
    sock.settimeout(None)
    return Link(sock).call()


def network_id(net):
    n = tomllib.load(open(net.dir + "/network.toml", "rb"))
    c, g = n["chain"], n["genesis"]
    h = lambda text: blob(bytes.fromhex(text)[::-1])
    b = (
        b"\0"
        + var(c["limit_bits"])
        + var(c["spacing_s"])
        + var(c["retarget"] != "never")
        + var(c["period_blocks"])
        + b"\0"
        + bytes([MARK])
    )
    b += (
        var(g["block"]["height"])
        + h(g["block"]["hash"])
        + h(g["txid"])
        + many([var(a["vout"]) + var(int(a["amount"])) + blob(script_of(a["owner"])) for a in g["allocations"]])
    )
    return derive_key("kestrel network id 1", b)


def key_of(host):
    (name,) = (n for n in os.listdir(host.dir) if n in ("provider.key", "monitor.key"))
    return Ed25519PrivateKey.from_private_bytes(bytes.fromhex(tomllib.load(open(f"{host.dir}/{name}", "rb"))["secret"]))


class Server:
    """Accepts TCP callers under a key. It takes UDP and answers none, so they turn to TCP."""

    def __init__(s, port, key):
        s.port, s.key, s.links = port, key, []
        s.udp = socket.socket(type=socket.SOCK_DGRAM)
        s.udp.bind(("127.0.0.1", port))
        listener = socket.create_server(("127.0.0.1", port))

        def one(sock):
            link = Link(sock)
            try:
                s.serve(link.accept(s.key))
            except (EOFError, OSError):
                pass
            finally:
                link.close()
                link in s.links and s.links.remove(link)

        def accept():
            while True:
                thread(one, listener.accept()[0])

        thread(accept)


PASS = object()


class Mock(Server):
    """Stands at the roster's address of provider `place`, in front of the real provider `behind`.
    `answer(link, service, body)` gives the body of an answer, None to refuse, or PASS to leave the call to the real one.
    `outgoing(link, message)` gives the messages that a caller gets in place of each of the real one's."""

    def __init__(s, net, place, behind=None):
        s.place, s.behind, s.network = (
            place,
            behind or net.providers[place],
            getattr(net, "id", None) or network_id(net),
        )
        s.answer, s.outgoing = lambda *_: PASS, lambda link, m: [m]
        super().__init__(net.providers[place].front, key_of(net.providers[place]))

    def serve(s, link):
        real = dial(s.behind)
        link.asked = {}

        def back():
            try:
                while True:
                    m = real.next()
                    link.send(*s.outgoing(link, m))
                    if m[0] == 2:
                        s.links.append(link)
            except (EOFError, OSError):
                pass
            finally:
                link.close()

        thread(back)

        def call(m):
            r = R(m[1:])
            number, service, body = r.var(), r.var(), r.blob()
            link.asked[number] = service, body
            body = s.answer(link, service, body)
            if body is PASS:
                real.send(m)
            else:
                until(lambda: link in s.links, 5)
                link.send(b"\x17" + var(number) + option(None if body is None else blob(body)))

        try:
            while True:
                m = link.next()
                thread(call, m) if m[0] == 22 else real.send(m)
        finally:
            real.close()

    def sign(s, c):
        """A claim is a dict of block, ledger, time, boot, dissents, nonce and annex."""
        grounds, a = [var(g) for _, g in c["dissents"]], c["annex"]
        b = (
            bytes([s.place])
            + c["block"]
            + c["ledger"]
            + var(c["time"])
            + many([d for d, _ in c["dissents"]])
            + option(c["nonce"])
        )
        short = option(a and a[0] + option(None if a[1] is None else var(a[1])))
        index = option(a and a[2] and var(a[2][0]) + var(a[2][1]) + a[2][2])
        b += short + many(grounds) + index + var(c["boot"])
        return s.key.sign(b"kestrel statement 1\0" + s.network + b)

    def item(s, c):
        return (
            b"\1"
            + c["block"]
            + c["ledger"]
            + annex_of(c["annex"])
            + bytes([s.place])
            + var(c["time"])
            + var(c["boot"])
            + many([d + var(g) for d, g in c["dissents"]])
            + option(c["nonce"])
            + s.sign(c)
        )

    def statement(s, c):
        return (
            bytes([s.place])
            + c["block"]
            + c["ledger"]
            + var(c["time"])
            + var(c["boot"])
            + many([d + var(g) for d, g in c["dissents"]])
            + option(c["nonce"])
            + annex_of(c["annex"])
            + s.sign(c)
        )

    def welcome(s, m, change):
        """A `Welcome` whose statement is the mock's own: `change` of the real one's claim."""
        r = R(m)
        r.var()
        r.var()
        r.var()
        if not r.var():
            return m
        head = m[: r.at]
        r.take(1)
        c = dict(
            block=r.block(),
            ledger=r.take(32),
            time=r.var(),
            boot=r.var(),
            dissents=r.dissents(),
            nonce=r.option(lambda: r.take(16)),
            annex=r.annex(),
        )
        r.take(64)
        return head + s.statement(change(c)) + r.rest()


def annex_of(a):
    return option(
        a
        and a[0] + option(None if a[1] is None else var(a[1])) + option(a[2] and var(a[2][0]) + var(a[2][1]) + a[2][2])
    )


def claims_in(m):
    """The (provider, claim) of a `Statements`."""
    r, state, out = R(m[1:]), None, []
    for _ in range(r.var()):
        state = r.option(lambda: dict(block=r.block(), ledger=r.take(32), annex=r.annex())) or state
        provider, own = r.take(1)[0], dict(time=r.var(), boot=r.var(), dissents=r.dissents())
        out.append((provider, state | own | dict(nonce=r.option(lambda: r.take(16)))))
        r.take(64)
    return out


def launch(net, chain, tip, count, own_process=True, **more):
    """`count` providers, of which the last is reached only through a mock. Without `own_process`, the first provider is behind the mock."""

    def addresses(p):
        p.front = port() if len(net.providers) == count else p.listen
        return [f"127.0.0.1:{p.front}"]

    providers = net.launch(chain, tip, count, start=False, addresses=addresses, **more)
    running = providers if own_process else providers[:-1]
    mock = Mock(net, count - 1, None if own_process else providers[0])

    def start():
        for h in running + net.monitors:
            h.start()
        must(lambda: all(p.shows(tip) for p in running), "the providers to sync", 120)

    return mock, start


def siphash(k0, k1, data):
    M = 2**64 - 1
    v = [k0 ^ 0x736F6D6570736575, k1 ^ 0x646F72616E646F6D, k0 ^ 0x6C7967656E657261, k1 ^ 0x7465646279746573]
    rol = lambda x, n: (x << n | x >> 64 - n) & M

    def turns(n):
        for _ in range(n):
            v[0] = v[0] + v[1] & M
            v[1] = rol(v[1], 13) ^ v[0]
            v[0] = rol(v[0], 32)
            v[2] = v[2] + v[3] & M
            v[3] = rol(v[3], 16) ^ v[2]
            v[0] = v[0] + v[3] & M
            v[3] = rol(v[3], 21) ^ v[0]
            v[2] = v[2] + v[1] & M
            v[1] = rol(v[1], 17) ^ v[2]
            v[2] = rol(v[2], 32)

    for (m,) in struct.iter_unpack("<Q", data + bytes(7 - len(data) % 8) + bytes([len(data) & 255])):
        v[3] ^= m
        turns(2)
        v[0] ^= m
    v[2] ^= 255
    turns(4)
    return v[0] ^ v[1] ^ v[2] ^ v[3]


def fingerprint(script):
    return siphash(1, 0, script + b"\0\0") >> 20


def inclusion(block, position):
    level, branch, at = [h2(t) for t in block.txs], [], position
    while len(level) > 1:
        level += level[-1:] * (len(level) % 2)
        branch.append(level[at ^ 1])
        at //= 2
        level = [h2(level[i] + level[i + 1]) for i in range(0, len(level), 2)]
    return var(position) + blob(block.txs[position]) + many(branch)


def megabytes(host, field="VmRSS"):
    try:
        return int(re.search(field + r":\s+(\d+)", open(f"/proc/{host.proc.pid}/status").read())[1]) // 1024
    except (OSError, TypeError):
        return 0


def compress(cv, block, counter, flags):
    """BLAKE3's compression."""
    m = list(struct.unpack("<16I", block.ljust(64, b"\0")))
    v = [*cv, *IV[:4], counter, 0, len(block), flags]
    for _ in range(7):
        for i, (a, b, c, d) in enumerate(QUARTERS):
            for x, r, t in ((m[2 * i], 16, 12), (m[2 * i + 1], 8, 7)):
                v[a] = v[a] + v[b] + x & M32
                v[d] = ror(v[d] ^ v[a], r)
                v[c] = v[c] + v[d] & M32
                v[b] = ror(v[b] ^ v[c], t)
        m = [m[i] for i in (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)]
    return [v[i] ^ v[i + 8] for i in range(8)]


words = lambda cv: struct.pack("<8I", *cv)


def short_hash(data):
    return words(_blake(IV, data, 0))[:16]


def speak_for_itself(mock, change=lambda c: c):
    """For a mock with no process of its own: it signs `change` of whatever the first provider signs."""

    def outgoing(link, m):
        if m[0] == 2:
            return [mock.welcome(m, change)]
        return [m] + [b"\7\1" + mock.item(change(c)) for p, c in (claims_in(m) if m[0] == 7 else []) if p == 0]

    mock.outgoing = outgoing


def metric(host, name):
    c = http.client.HTTPConnection("127.0.0.1", host.api, timeout=10)
    c.request("GET", "/metrics", headers={"Authorization": "Bearer " + open(host.dir + "/api.token").read().strip()})
    return sum(float(l.split()[-1]) for l in c.getresponse().read().decode().splitlines() if re.match(name, l))


import queue
import types
import rig
import rig_review


def distant(front, listen, seconds):
    """A TCP path that takes this long each way. It passes no UDP."""
    udp = socket.socket(type=socket.SOCK_DGRAM)
    udp.bind(("127.0.0.1", front))
    listener = socket.create_server(("127.0.0.1", front))

    def pipe(a, b):
        q = queue.Queue()

        def write():
            try:
                while (item := q.get())[1]:
                    time.sleep(max(0, item[0] - time.time()))
                    b.sendall(item[1])
                b.shutdown(socket.SHUT_WR)
            except OSError:
                pass

        thread(write)
        try:
            while data := a.recv(65536):
                q.put((time.time() + seconds, data))
        except OSError:
            pass
        q.put((0, b""))

    def accept(udp):
        while True:
            a = listener.accept()[0]
            try:
                b = socket.create_connection(("127.0.0.1", listen))
            except OSError:
                a.close()
                continue
            for x, y in (a, b), (b, a):
                x.setsockopt(6, socket.TCP_NODELAY, 1)
                thread(pipe, x, y)

    thread(accept, udp)


def launch_on_litecoin(r, count, seconds_away=0):
    """rig.py's token, with `count` providers. The last is a mock in front of the first, and the others are `seconds_away` from traders. Gives the mock and the issuer."""
    r.full_node(
        "-rpcserialversion=1",
        "-mempoolreplacement=1",
        "-datacarriersize=2000",
        "-vbparams=mweb:-2:0",
        "-rpcthreads=16",
        "-rpcworkqueue=64",
    )
    r.mine(432)
    r.rpc("sendtoaddress", r.js("token", "issue", "--chain", "litecoin-regtest", "--supply", 1000000)["address"], 1)
    r.mine(1)
    r.js("token", "issue")
    r.mine(101)
    r.js("token", "issue")
    r.providers = [
        types.SimpleNamespace(name=f"p{i}", dir=f"{r.dir}/p{i}", listen=port(), front=port()) for i in range(count)
    ]
    listed = [
        f"--provider={p.name},{r.js('provider', 'init', '--data-dir', p.name)['key']},127.0.0.1:{p.front}"
        for p in r.providers
    ]
    r.js("network", "new", "--name", "Test", *listed, "--private-addresses")
    r.id = rig_review.network(r)[0]
    for p in r.providers[:-1]:
        p.proc = r.spawn(
            p.name,
            [
                BIN,
                "provider",
                "run",
                "--data-dir",
                p.name,
                "--network",
                "launch/network.toml",
                "--listen",
                f"127.0.0.1:{p.listen}",
                "--api",
                f"127.0.0.1:{port()}",
                "--prover-mb=0",
                "--threads=1",
            ],
        )
        distant(p.front, p.listen, seconds_away)
    mock = Mock(r, count - 1, r.providers[0])
    speak_for_itself(mock)
    return mock, rig.Trader(r, "issuer", open(r.dir + "/launch/issuer.words").read())


def ask(host, network, service, body):
    """One visit with one call."""
    link = dial(host)
    link.send(b"\0\7" + network + b"\1" + bytes(8), b"\x16\1" + var(service) + blob(body))
    while (m := link.next())[0] != 23:
        pass
    link.close()
    r = R(m[2:])
    return r.option(r.blob)
