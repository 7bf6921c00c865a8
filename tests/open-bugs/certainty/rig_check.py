"""A scripted base chain behind Bitcoin Core's RPC, and Kestrel providers, monitors, nodes and wallets on loopback."""

import functools
import hmac
import re
import hashlib
import http.client
import http.server
import json
import os
import random
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time

BIN = os.path.abspath(sys.argv[1])
LOUD, CONTROL = bool(os.environ.get("LOUD")), bool(os.environ.get("CONTROL"))
MARK, LIMIT, T0 = 0x4B, 0x207FFFFF, time.time()


def say(*a):
    if LOUD:
        print(f"[{time.strftime('%H:%M:%S')} {time.time() - T0:7.1f}]", *a, flush=True)


_ports = set()


def port():
    while True:
        p = random.SystemRandom().randrange(12000, 32000)
        try:
            with socket.socket() as s, socket.socket(type=socket.SOCK_DGRAM) as u:
                s.bind(("127.0.0.1", p))
                u.bind(("127.0.0.1", p))
        except OSError:
            continue
        if p not in _ports:
            _ports.add(p)
            return p


def until(f, seconds=30):
    end = time.time() + seconds
    while True:
        v = f()
        if v or time.time() > end:
            return v
        time.sleep(0.1)


def must(f, what, seconds=60):
    v = until(f, seconds)
    if not v:
        raise RuntimeError("timed out: " + what)
    return v


def h2(b):
    return hashlib.sha256(hashlib.sha256(b).digest()).digest()


def size(n):
    return bytes([n]) if n < 253 else b"\xfd" + struct.pack("<H", n) if n < 65536 else b"\xfe" + struct.pack("<I", n)


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def tx(ins, outs, script=b""):
    return (
        struct.pack("<I", 2)
        + size(len(ins))
        + b"".join(i + size(len(script)) + script + b"\xfd\xff\xff\xff" for i in ins)
        + size(len(outs))
        + b"".join(struct.pack("<Q", v) + size(len(s)) + s for v, s in outs)
        + bytes(4)
    )


def marked(ins, outs, body):
    data = b"KST" + body + bytes(4)
    head = tx(ins, outs + [(0, b"\x6a" + bytes([len(data)]) + data)])[:-8]
    for n in range(1 << 30):
        raw = head + struct.pack("<II", n, 0)
        if h2(raw)[0] == MARK:
            return raw


def address(script):
    bits = "".join(f"{b:08b}" for b in script[2:])
    data = [0] + [int(bits[i : i + 5].ljust(5, "0"), 2) for i in range(0, len(bits), 5)]
    c = 1
    for v in [ord(x) >> 5 for x in "kst"] + [0] + [ord(x) & 31 for x in "kst"] + data + [0] * 6:
        top, c = c >> 25, (c & 0x1FFFFFF) << 5 ^ v
        for i, t in enumerate((0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3)):
            c ^= t * (top >> i & 1)
    c ^= 1
    return "kst1" + "".join(
        "qpzry9x8gf2tvdw0s3jn54khce6mua7l"[d] for d in data + [c >> 5 * (5 - i) & 31 for i in range(6)]
    )


OWNERS = [b"\x00\x20" + h2(bytes([i])) for i in range(8)]
ADDRESSES = [address(o) for o in OWNERS]


def expand(bits):
    return (bits & 0x7FFFFF) << 8 * ((bits >> 24) - 3)


def compact(t):
    n = (t.bit_length() + 8) // 8
    return n << 24 | t >> 8 * (n - 3)


class Block:
    def __repr__(s):
        return f"{s.height}:{s.hash[:6]}"

    def at(s, height):
        while s.height > height:
            s = s.parent
        return s

    def fork(a, b):
        while a is not b:
            a, b = (a.parent, b) if a.height >= b.height else (a, b.parent)
        return a

    def distance(a, b):
        return max(a.height, b.height) - a.fork(b).height


class Chain:
    """A tree of blocks with real work and token transfers. Each block knows every owner's balance."""

    def __init__(s, start, spacing=600, period=0, seed=1):
        s.spacing, s.period, s.blocks, s.rng = spacing, period, {}, random.Random(seed)
        s.zero = s.seal(None, [], start, {})
        issue = marked(
            [s.rng.randbytes(36)],
            [(546, o) for o in OWNERS],
            b"\0" + b"".join(varint(i) + varint(10**9) for i in range(8)),
        )
        s.issue = h2(issue)
        s.genesis = s.seal(
            s.zero, [issue], start + spacing, {s.issue + struct.pack("<I", i): (10**9, i) for i in range(8)}
        )

    def seal(s, parent, txs, when, entries):
        b = Block()
        b.parent, b.height, b.time, b.entries, b.valid = (
            parent,
            parent.height + 1 if parent else 0,
            int(when),
            entries,
            not parent or parent.valid,
        )
        b.bits = parent.bits if parent else LIMIT
        if s.period and parent and b.height % s.period == 0:
            want = s.spacing * s.period
            span = max(want // 4, min(want * 4, parent.time - parent.at(b.height - s.period).time))
            b.bits = compact(min(expand(LIMIT), expand(b.bits) * span // want))
        txs = [
            tx([bytes(32) + b"\xff" * 4], [(10**8, b"\x51")], struct.pack("<BI", 4, b.height) + s.rng.randbytes(8))
        ] + txs
        level = [h2(t) for t in txs]
        while len(level) > 1:
            level += level[-1:] * (len(level) % 2)
            level = [h2(level[i] + level[i + 1]) for i in range(0, len(level), 2)]
        head = (
            struct.pack("<I", 0x20000000)
            + (parent.id if parent else bytes(32))
            + level[0]
            + struct.pack("<II", b.time, b.bits)
        )
        target, n = expand(b.bits), 0
        while int.from_bytes(h2(head + struct.pack("<I", n)), "little") > target:
            n += 1
        b.header = head + struct.pack("<I", n)
        b.id = h2(b.header)
        b.hash = b.id[::-1].hex()
        b.txs = txs
        b.raw = b.header + size(len(txs)) + b"".join(txs)
        b.work = (parent.work if parent else 0) + (1 << 256) // (target + 1)
        b.balances = {a: str(sum(n for n, o in entries.values() if o == i)) for i, a in enumerate(ADDRESSES)}
        s.blocks[b.hash] = b
        return b

    def median(s, b):
        times = []
        while b and len(times) < 11:
            times.append(b.time)
            b = b.parent
        return sorted(times)[len(times) // 2]

    def mine(s, parent, count=1, transfers=1, others=0, when=None, step=0, extra=()):
        for i in range(count):
            entries, txs = dict(parent.entries), list(extra) if i == 0 else []
            for _ in range(transfers):
                ins = s.rng.sample(list(entries), 2)
                total = sum(entries.pop(p)[0] for p in ins)
                a, b, n = s.rng.randrange(8), s.rng.randrange(8), s.rng.randrange(1, total)
                txs.append(marked(ins, [(546, OWNERS[a]), (546, OWNERS[b])], b"\1\1\0" + varint(n)))
                txid = h2(txs[-1])
                entries[txid + bytes(4)], entries[txid + b"\1\0\0\0"] = (n, a), (total - n, b)
            txs += [tx([s.rng.randbytes(36)], [(1000, b"\x00\x14" + s.rng.randbytes(20))]) for _ in range(others)]
            stamp = time.time() if when is None else when + i * step
            parent = s.seal(parent, txs, max(stamp, s.median(parent) + 1), entries)
        return parent


class Refused(Exception):
    pass


class FullNode:
    """Answers a provider's RPC calls for the branch that ends in `tip`."""

    def __init__(s, chain, tip):
        s.chain, s.port, s.changed, s.main, s.down, s.hook, s.follows = (
            chain,
            port(),
            threading.Condition(),
            [],
            False,
            None,
            True,
        )
        s.delay = s.pruned = 0
        s.known = set()
        s.set(tip)
        node = s

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm, wbufsize = "HTTP/1.1", True, -1

            def log_message(h, *a):
                pass

            def do_POST(h):
                body = json.loads(h.rfile.read(int(h.headers["content-length"])))
                time.sleep(node.delay * random.uniform(0.97, 1.03))
                if node.down:
                    h.close_connection = True
                    return
                out = json.dumps([node.one(c) for c in body] if isinstance(body, list) else node.one(body)).encode()
                h.send_response(200)
                h.send_header("content-length", str(len(out)))
                h.end_headers()
                h.wfile.write(out)

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 64

            def handle_error(v, *a):
                pass

        s.server = Server(("127.0.0.1", s.port), Handler)
        threading.Thread(target=s.server.serve_forever, daemon=True).start()

    def set(s, tip):
        with s.changed:
            new, b = [], tip
            while b and not (b.height < len(s.main) and s.main[b.height] is b):
                new.append(b)
                b = b.parent
            s.main, s.tip = s.main[: b.height + 1 if b else 0] + new[::-1], tip
            s.known.update(x.hash for x in new)
            s.changed.notify_all()

    def one(s, call):
        try:
            result = s.hook(call["method"], call["params"]) if s.hook else None
            return {
                "id": call["id"],
                "error": None,
                "result": s.answer(call["method"], *call["params"]) if result is None else result,
            }
        except Refused as e:
            return {"id": call["id"], "result": None, "error": {"code": e.args[0], "message": e.args[1]}}

    def answer(s, method, *p):
        main = s.main
        tip = main[-1]
        if method == "getblockchaininfo":
            return {"chain": "regtest", "blocks": tip.height, "headers": tip.height, "bestblockhash": tip.hash} | (
                {"pruned": True, "pruneheight": s.pruned} if s.pruned else {}
            )
        if method == "waitforblockheight":
            with s.changed:
                s.changed.wait_for(lambda: s.tip.height >= p[0], p[1] / 1000)
            return {"hash": s.tip.hash, "height": s.tip.height}
        if method == "getblockhash":
            if p[0] > tip.height:
                raise Refused(-8, "Block height out of range")
            return main[p[0]].hash
        if method in ("getblockheader", "getblock"):
            b = s.chain.blocks.get(p[0])
            if not b or b.hash not in s.known:
                raise Refused(-5, "Block not found")
            if method == "getblock" and b.height < s.pruned:
                raise Refused(-1, "Block not available (pruned data)")
            if method == "getblock":
                return b.raw.hex()
            if not p[1]:
                return b.header.hex()
            return {
                "height": b.height,
                "confirmations": tip.height - b.height + 1 if b.height <= tip.height and main[b.height] is b else -1,
            }
        if method == "submitblock":
            b = s.chain.blocks[h2(bytes.fromhex(p[0][:160]))[::-1].hex()]
            if not b.valid:
                return "bad-txns-inputs-missingorspent"
            if s.follows and b.work > tip.work:
                return s.set(b)
            return "inconclusive"
        if method == "estimatesmartfee":
            return {"feerate": 0.0001}
        if method == "getmempoolinfo":
            return {"mempoolminfee": 0.00001}
        if method == "gettxout":
            return None
        if method in ("getrawmempool", "getchaintips"):
            return []
        raise Refused(-32601, "Method not found")


class Host:
    def __init__(s, net, name):
        s.net, s.name, s.dir, s.api, s.listen, s.proc, s.env, s.paused = (
            net,
            name,
            f"{net.dir}/{name}",
            port(),
            port(),
            None,
            {},
            False,
        )
        s.prefix = []
        s.group = 20000 + len(net.hosts) if net.marks else None
        net.hosts.append(s)

    def start(s):
        with open(s.dir + ".log", "ab") as log:
            s.proc = subprocess.Popen(
                s.prefix + s.argv,
                env=s.net.env | s.env,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                group=s.group,
            )
        s.paused = False
        return s

    def kill(s, how=signal.SIGKILL):
        if s.proc:
            p, s.proc = s.proc, None
            if p.poll() is None:
                p.send_signal(how)
                p.send_signal(signal.SIGCONT)
            p.wait()

    def pause(s, on=True):
        if s.proc:
            s.paused = on
            s.proc.send_signal(signal.SIGSTOP if on else signal.SIGCONT)

    def get(s, path, timeout=5, body=None):
        c = http.client.HTTPConnection("127.0.0.1", s.api, timeout=timeout)
        try:
            c.request(
                "GET" if body is None else "POST",
                path,
                None if body is None else json.dumps(body),
                {
                    "Content-Type": "application/json",
                    "Authorization": "Bearer " + open(s.dir + "/api.token").read().strip(),
                },
            )
            return json.loads(c.getresponse().read())
        except (OSError, ValueError, http.client.HTTPException):
            return {}
        finally:
            c.close()

    def post(s, path, **body):
        return s.get(path, 60, body)

    def balance(s):
        return s.get("/v1/wallet/balance")

    def coin_at(s, block):
        """The base-coin total, once it is for this block."""
        c = s.balance().get("coin") or {}
        return c["total"] if c.get("total") is not None and c["block"]["hash"] == block.hash else None

    def status(s):
        return s.get("/v1/status")

    def balances(s):
        return s.get("/v1/balances?" + "&".join("address=" + a for a in ADDRESSES))

    def shows(s, block):
        r = s.status()
        return r.get("state") == "synced" and r["block"]["hash"] == block.hash

    def brief(s):
        r = s.status()
        return (
            f"{r['state']}/{r['reason']} at {r['block']['height']}:{r['block']['hash'][:6]}, target {r['target']['height']}:{r['target']['hash'][:6]}"
            if r.get("state")
            else "no answer"
        )

    def standings(s):
        return [
            (p["standing"], (p.get("tip") or {}).get("height"), len(p.get("dissents", [])))
            for p in s.get("/v1/providers").get("providers", [])
        ]

    def log(s):
        return open(s.dir + ".log", errors="replace").read()


class Net:
    def __init__(s):
        s.marks = False
        s.dir, s.hosts, s.providers = tempfile.mkdtemp(prefix="kst-core-"), [], []
        s.env = {k: v for k, v in os.environ.items() if not k.startswith("KESTREL_")} | {"HOME": s.dir}

    def launch(s, chain, tip, count, provers=0, start=True, monitors=0, addresses=lambda p: [f"127.0.0.1:{p.listen}"]):
        s.chain, g, z = chain, chain.genesis, chain.zero
        block = f'{{height=1,hash="{g.hash}"}}'
        shares = ",".join(f'{{vout={i},amount="{10**9}",owner="{a}"}}' for i, a in enumerate(ADDRESSES))
        text = f"""version=1\nname="Test"\nmark="{MARK:x}"\ncoin_prefix="bcrt"\nprivate_addresses=true
[chain]\npow="sha256d"\nlimit_bits={LIMIT}\nspacing_s={chain.spacing}\nretarget="{"bitcoin" if chain.period else "never"}"
period_blocks={chain.period or 2016}\nversion_floors=[]
[genesis]\ntxid="{chain.issue[::-1].hex()}"\nblock={block}\nallocations=[{shares}]
[checkpoint]\nid={block}\nwork="{g.work:064x}"\nperiod_start_time={z.time if chain.period else g.time}\ntimes={[g.time, z.time] + [0] * 9}
[checkpoint.header]\nversion={0x20000000}\nprev_blockhash="{z.hash}"\nnonce={struct.unpack("<I", g.header[76:])[0]}
merkle_root="{g.header[36:68][::-1].hex()}"\ntime={g.time}\nbits={g.bits}\n[roster]\nnumber=1\n"""
        for i in range(count):
            p = Host(s, f"p{i}")
            p.full = FullNode(chain, tip)
            s.providers.append(p)
            init = [
                BIN,
                "provider",
                "init",
                "--json",
                "--data-dir",
                p.dir,
                "--rpc-url",
                f"http://127.0.0.1:{p.full.port}",
                "--rpc-user=u",
                "--rpc-password=p",
            ]
            key = json.loads(subprocess.run(init, env=s.env, check=True, capture_output=True).stdout)["key"]
            text += f'[[roster.providers]]\nname="{p.name}"\nkey="{key}"\naddresses={json.dumps(addresses(p))}\n'
            p.key = key
            p.argv = [
                BIN,
                "provider",
                "run",
                *s.flags(p),
                "--rpc-password=p",
                f"--prover-mb={7100 if i < provers else 0}",
            ]
        open(s.dir + "/network.toml", "w").write(text)
        s.monitors = []
        for i in range(monitors):
            m = Host(s, f"m{i}")
            s.monitors.append(m)
            init = [BIN, "monitor", "init", "--json", "--data-dir", m.dir, "--network", s.dir + "/network.toml"]
            key = json.loads(subprocess.run(init, env=s.env, check=True, capture_output=True).stdout)["key"]
            text += f'[[roster.monitors]]\nname="{m.name}"\nkey="{key}"\naddresses=["127.0.0.1:{m.listen}"]\n'
            m.argv = [BIN, "monitor", "run", *s.flags(m)]
        open(s.dir + "/network.toml", "w").write(text)
        if start:
            for p in s.providers + s.monitors:
                p.start()
            must(lambda: all(p.shows(tip) for p in s.providers), "the providers to sync", 120)
        return s.providers

    def flags(s, h):
        return [
            "--data-dir",
            h.dir,
            "--network",
            s.dir + "/network.toml",
            "--api",
            f"127.0.0.1:{h.api}",
            "--listen",
            f"127.0.0.1:{h.listen}",
            "--threads=1",
        ]

    def node(s, name, *flags, start=True):
        h = Host(s, name)
        h.argv = [BIN, "node", *s.flags(h), *flags]
        return h.start() if start else h

    def set(s, tip):
        for p in s.providers:
            p.full.set(tip)

    def cut(s, rules):
        """Drops packets: each rule is (from, to or None, "tcp" or "udp" or None). Needs `marks`, and a network namespace of its own."""
        text = "".join(
            f"meta mark {a.group} meta l4proto {p or '{ tcp, udp }'} "
            + (f"th dport {b.listen}" if b else f"th sport != {a.api}")
            + " drop\n"
            for a, b, p in rules
        )
        subprocess.run(
            ["nft", "-f", "-"],
            check=True,
            text=True,
            input="table inet t\ndelete table inet t\ntable inet t {\n"
            "chain o { type filter hook output priority 0;\n"
            + "".join(f"meta skgid {h.group} meta mark set {h.group}\n" for h in s.hosts)
            + "}\nchain i { type filter hook input priority 0;\n"
            + text
            + "}\n}\n",
        )

    def close(s):
        for h in s.hosts:
            h.kill()
        if os.environ.get("KEEP"):
            print("kept", s.dir)
        else:
            shutil.rmtree(s.dir, ignore_errors=True)


def own_namespace(mounts=False):
    """Runs the script again in a network namespace of its own, so that its firewall rules touch nothing else."""
    if os.environ.get("IN_NAMESPACE"):
        return
    enter = ["unshare", "-nm" if mounts else "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    if not shutil.which("unshare") or subprocess.run(enter + ["true"], capture_output=True).returncode:
        print("SETUP ERROR: cannot make a network namespace")
        sys.exit(2)
    os.execvpe("unshare", enter + [sys.executable, *sys.argv], os.environ | {"IN_NAMESPACE": "1"})


def run(case):
    net = Net()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        good, line = case(net)
        code = 0 if good else 1
        line = ("PASS: " if good else "FAIL: ") + line
    except Exception as error:
        if LOUD:
            import traceback

            traceback.print_exc()
        code, line = 2, f"SETUP ERROR: {error}"
    finally:
        net.close()
    print(" ".join(line.split()))
    sys.exit(code)


def proven_history(net, after=25):
    """One provider that has proved the run of blocks 30 to 59. Returns it and the tip."""
    chain = Chain(time.time() - 1000)
    tip = chain.mine(chain.mine(chain.mine(chain.genesis, 28), 30, others=250), after)
    (provider,) = net.launch(chain, tip, 1, provers=1)
    must(lambda: any("proven" in name for name in os.listdir(provider.dir)), "the provider to prove a run", 300)
    time.sleep(2)
    return provider, tip


Point = tuple[int, int]
FIELD = 2**256 - 2**32 - 977


def _lift(x: int, odd: int) -> Point:
    y = pow(x**3 + 7, (FIELD + 1) // 4, FIELD)
    return x, y if y & 1 == odd else FIELD - y


def _add(p: Point, q: Point) -> Point:
    rise, run = (3 * p[0] ** 2, 2 * p[1]) if p == q else (q[1] - p[1], q[0] - p[0])
    slope = rise * pow(run, -1, FIELD) % FIELD
    x = (slope * slope - p[0] - q[0]) % FIELD
    return x, (slope * (p[0] - x) - p[1]) % FIELD


@functools.cache
def _multiple(place: int, digit: int) -> Point:
    """The generator times `digit * 256**place`."""
    if digit > 1:
        return _add(_multiple(place, digit // 2), _multiple(place, digit - digit // 2))
    if place:
        return _multiple(place - 1, 256)
    return _lift(0x79BE667EF9DCBBAC55A06295CE870B07029BFCDB2DCE28D959F2815B16F81798, 0)


def _tweak(point: Point, scalar: bytes) -> Point:
    return functools.reduce(_add, (_multiple(i, d) for i, d in enumerate(reversed(scalar)) if d), point)


@functools.cache
def derive(descriptor: str, index: int) -> bytes:
    """The output script at `index` of a descriptor `tr(XPUB/*)` or `tr(XPUB/CHAIN/*)`."""
    digits = "123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz"
    raw = functools.reduce(lambda n, c: n * 58 + digits.index(c), re.search(r"[tx]pub\w+", descriptor)[0], 0).to_bytes(
        82
    )
    code, key = raw[13:45], raw[45:78]
    for chain in re.findall(r"pub\w+/(\d+)/", descriptor):
        mac = hmac.digest(code, key + int(chain).to_bytes(4), "sha512")
        x, y = _tweak(_lift(int.from_bytes(key[1:]), key[0] & 1), mac[:32])
        code, key = mac[32:], bytes([2 + y % 2]) + x.to_bytes(32)
    step = hmac.digest(code, key + index.to_bytes(4), "sha512")[:32]
    x, _ = _tweak(_lift(int.from_bytes(key[1:]), key[0] & 1), step)
    tag = hashlib.sha256(b"TapTweak").digest()
    return b"\x51\x20" + _tweak(_lift(x, 0), hashlib.sha256(tag + tag + x.to_bytes(32)).digest())[0].to_bytes(32)


def wallet(node):
    """Makes a wallet. Returns its words, a base-coin script and a token script."""
    words = node.post("/v1/wallet", passphrase="")["words"]
    descriptors = node.get("/v1/wallet")["descriptors"]
    return words, derive(descriptors[0], 0), derive(descriptors[2], 0)


def deposit(script, value):
    return tx([os.urandom(36)], [(value, script)])


def coin_words(node):
    b = node.balance()
    c = b.get("coin")
    if not c:
        return f"no balance ({b.get('code')}: {b.get('message') or b.get('reason')})"
    return (
        f"coin total {c['total']} at block {c['block']['height']}"
        + (f" ({c['unknown']})" if c["unknown"] else "")
        + (f", waiting for {b['waiting_for']}" if b.get("waiting_for") else "")
    )


def row(monitor, provider):
    return next((r for r in monitor.get("/v1/monitor").get("providers", []) if r["name"] == provider.name), {})


def name_server(net, names):
    """Gives 127.0.0.1 for each of `names`, and NXDOMAIN for the rest. It needs `own_namespace(mounts=True)`, so that nothing else sees it."""
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind(("127.0.0.1", 53))

    def serve():
        while True:
            query, asker = server.recvfrom(1500)
            at, labels = 12, []
            while query[at]:
                labels.append(query[at + 1 : at + 1 + query[at]].decode())
                at += 1 + query[at]
            known = ".".join(labels) in names
            found = known and query[at + 1 : at + 3] == b"\0\1"
            reply = query[:2] + struct.pack(">5H", 0x8180 if known else 0x8183, 1, found, 0, 0) + query[12 : at + 5]
            server.sendto(reply + found * (struct.pack(">3HIH", 0xC00C, 1, 1, 60, 4) + bytes([127, 0, 0, 1])), asker)

    threading.Thread(target=serve, daemon=True).start()
    for name, text in (
        ("resolv.conf", "nameserver 127.0.0.1\n"),
        ("nsswitch.conf", "passwd: files\ngroup: files\nhosts: files dns\n"),
    ):
        with open(f"{net.dir}/{name}", "w") as file:
            file.write(text)
        subprocess.run(["mount", "-n", "--bind", file.name, "/etc/" + name], check=True)


def make_hide(provider, height):
    """Makes a provider lie by omission: its operator empties the file of its index that has this block."""

    def holder():
        return [
            n
            for n in os.listdir(provider.dir)
            if n.endswith(".segment") and int(n.split("-")[1]) <= height <= int(n.split("-")[2])
        ]

    must(holder, "an index file")
    time.sleep(1)
    provider.kill(signal.SIGTERM)
    for name in holder():
        os.remove(f"{provider.dir}/{name}")
        open(f"{provider.dir}/{name.rsplit('-', 1)[0]}-0.segment", "w").close()
    provider.start()
