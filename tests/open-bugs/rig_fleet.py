"""Additions to rig.py: raw HTTP calls, and a fleet of real nodes, each in a network namespace of its own,
around providers whose lines are scaled to 100 Mbit/s for 200,000 nodes and drop what they can't carry."""

import collections
import ctypes
import fcntl
import math
import mmap
import random
import select
import struct
import threading
from concurrent.futures import ThreadPoolExecutor
from rig import *

CONTROL = os.environ.get("CONTROL") == "1"
FLAGS = ("-rpcserialversion=1", "-mempoolreplacement=1", "-datacarriersize=100000")
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def setting(name, default):
    return type(default)(os.environ.get(name, default))


def launch(r, *flags):
    r.env["KESTREL_PROVER_MB"] = "0"
    return r.launch(flags=FLAGS + flags)


def token(t):
    return open(f"{t.rig.dir}/{t.name}/api.token").read().strip()


def raw(t, verb, path, body=None, key=None, timeout=90):
    """Gives the status and the body, and raises nothing for a refusal."""
    c = http.client.HTTPConnection("127.0.0.1", t.api, timeout=timeout)
    try:
        c.request(
            verb,
            path,
            body if body is None or isinstance(body, (bytes, str)) else json.dumps(body),
            {"Authorization": "Bearer " + token(t), **({"Idempotency-Key": key} if key else {})},
        )
        r = c.getresponse()
        data = r.read()
    finally:
        c.close()
    try:
        return r.status, json.loads(data)
    except ValueError:
        return r.status, data.decode(errors="replace")


def memory_mb(proc, field="VmRSS"):
    return next(int(l.split()[1]) for l in open(f"/proc/{proc.pid}/status") if l.startswith(field)) // 1024


def cpu_s(proc):
    return sum(map(int, open(f"/proc/{proc.pid}/stat").read().rsplit(")", 1)[1].split()[11:13])) / os.sysconf(
        "SC_CLK_TCK"
    )


def log(t):
    return open(f"{t.rig.dir}/{t.name}.log", errors="replace").read()


def fund(r, t, *coins):
    for amount in coins:
        r.rpc("sendtoaddress", t.addresses()["coin_address"], amount)
    r.mine(1)
    t.caught_up()


def sha256d(b):
    return hashlib.sha256(hashlib.sha256(b).digest()).digest()


def fork(r, depth):
    """Replaces the last `depth` blocks by one more than that, all empty."""
    base = r.rpc("getblockheader", r.rpc("getblockhash", r.rpc("getblockcount") - depth))
    parent, when = bytes.fromhex(base["hash"])[::-1], max(base["time"], int(time.time()))
    for i in range(depth + 1):
        script = b"\2" + (base["height"] + 1 + i).to_bytes(2, "little") + b"\4" + os.urandom(4)
        coinbase = (
            b"\2\0\0\0\1"
            + bytes(32)
            + b"\xff" * 4
            + bytes([len(script)])
            + script
            + b"\xff" * 4
            + b"\1"
            + bytes(8)
            + b"\1\x51"
            + bytes(4)
        )
        head = (
            struct.pack("<I", 0x20000000)
            + parent
            + sha256d(coinbase)
            + struct.pack("<I", when + 1 + i // 4)
            + bytes.fromhex(base["bits"])[::-1]
        )
        header = next(
            h
            for n in range(1000)
            if hashlib.scrypt(h := head + struct.pack("<I", n), salt=h, n=1024, r=1, p=1, dklen=32)[31] < 0x7F
        )
        if (verdict := r.rpc("submitblock", (header + b"\1" + coinbase).hex())) not in (None, "inconclusive"):
            raise RuntimeError("litecoind: " + verdict)
        parent = sha256d(header)
    return parent[::-1].hex()


# Network namespaces. They have no names, and end with this process.
LIBC, NEW_NET = ctypes.CDLL(None, use_errno=True), 0x40000000


def checked(result):
    if result:
        raise OSError(ctypes.get_errno(), "cannot use a network namespace")


def this_space():
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


def ip(*lines):
    subprocess.run(["ip", "-batch", "-"], input="\n".join(lines) + "\n", text=True, check=True)


def nft(text):
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def tun(name):
    fd = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(fd, 0x400454CA, struct.pack("16sH", name.encode(), 0x1001))
    return fd


class Space:
    """Within `with`, this thread's sockets and children are in the namespace."""

    def __init__(s):
        s.home = Space.router
        checked(LIBC.unshare(NEW_NET))
        s.fd = this_space()
        s.__exit__()
        s.path = f"/proc/{os.getpid()}/fd/{s.fd}"

    def __enter__(s):
        checked(LIBC.setns(s.fd, NEW_NET))

    def __exit__(s, *_):
        checked(LIBC.setns(s.home, NEW_NET))


COUNTS = ("offered", "passed", "syn", "quic", "udp")


def carry(ends, shared, scale):
    """The servers' lines: a process that moves packets between TUN devices, shared[-1] seconds late, and counts them.

    A real line that is offered R and carries C loses each packet with chance 1 - C/R, and adds no time to a
    handshake. So does this one, with R taken over the last 2 s. Packets between two servers don't grow with the
    fleet, so they weigh 1/scale. shared[0] is C in bytes a second (0: no limit), and shared[1] the worst lateness."""
    parent, poll, due = os.getppid(), select.epoll(), collections.deque()
    state = {fd: [to, 2 + i * len(COUNTS), 0.0, 0.0] for i, (fd, to) in enumerate(ends)}
    for fd in state:
        poll.register(fd, select.EPOLLIN)
    while os.getppid() == parent:
        for fd, _ in poll.poll(max(0.002, due[0][0] - time.monotonic()) if due else 0.5):
            way = state[fd]
            at = way[1]
            for _ in range(64):
                try:
                    p = os.read(fd, 2048)
                except OSError:
                    break
                if p[0] >> 4 != 4:
                    continue
                now, inner = time.monotonic(), p[13] == p[17] == 200
                size = len(p) / scale if inner else len(p)
                way[2] = way[2] * math.exp((way[3] - now) / 2) + size / 2
                way[3] = now
                shared[at] += size
                if not inner:
                    if p[9] == 6 and p[33] & 0x12 == 2:
                        shared[at + 2] += 1
                    if p[9] == 17:
                        shared[at + 4] += size
                        shared[at + 3] += len(p) > 1200 and p[28] & 0xB0 == 0x80
                if shared[0] and random.random() * way[2] > shared[0]:
                    continue
                shared[at + 1] += size
                due.append((now + shared[-1], way[0], p))
        now = time.monotonic()
        while due and due[0][0] <= now:
            when, to, p = due.popleft()
            shared[1] = max(shared[1], now - when)
            try:
                os.write(to, p)
            except OSError:
                pass


class Host:
    def __init__(s, rig, name, address):
        s.rig, s.name, s.address, s.space, s.api = rig, name, address, Space(), 7412

    def start(s, *argv):
        s.argv = argv or s.argv
        with s.space:
            s.proc = s.rig.spawn(
                s.name,
                [
                    BIN,
                    *s.argv,
                    "--data-dir",
                    s.name,
                    "--network",
                    "launch/network.toml",
                    "--api",
                    "127.0.0.1:7412",
                    "--threads",
                    "1",
                ],
            )

    def call(s, verb, path, body=None, timeout=5):
        with s.space:
            try:
                return raw(s, verb, path, body, timeout=timeout)[1]
            except (OSError, http.client.HTTPException):
                return {}

    def status(s):
        return s.call("GET", "/v1/status")

    def metric(s, name):
        return sum(
            float(l.split()[-1])
            for l in (s.call("GET", "/metrics") or "").splitlines()
            if l.startswith("kestrel_" + name)
        )


class Fleet:
    """14 providers (the first dead, the second hung) and `size` nodes with wallets. One node in five
    can be dialled, and the others are behind firewalls. Providers reach the full node by a link of their own.

    LINE=random (the default) drops as `carry` says. LINE=nft drops with nft's `limit rate over`. LINE=pfifo and
    LINE=bfifo use tc's tbf with a queue of 8 packets or 6,000 bytes; the counts then show only what has passed it.
    There are no monitors unless MONITORS=3, since their unscaled calls would take most of a scaled door."""

    totals = False

    def __init__(s, r, size, fleet_of=None, mbit=100.0, bad_day=True):
        checked(LIBC.unshare(NEW_NET))
        Space.router = this_space()
        ip("link set lo up", "addr add 172.16.0.1/32 dev lo")
        open("/proc/sys/net/ipv4/ip_forward", "w").write("1")
        s.r, s.size, s.scale, s.line, s.nodes, s.pool = (
            r,
            size,
            200_000 / (fleet_of or size),
            setting("LINE", "random"),
            [],
            ThreadPoolExecutor(80),
        )
        s.rate, s.began = mbit * 125_000 / s.scale, time.time()
        r.full_node(
            *FLAGS,
            "-vbparams=mweb:-2:0",
            "-rpcbind=172.16.0.1",
            "-rpcallowip=172.16.0.0/16",
            "-rpcthreads=64",
            "-rpcworkqueue=256",
        )
        r.mine(432)
        r.rpc("sendtoaddress", r.js("token", "issue", "--chain", "litecoin-regtest", "--supply", 1000000)["address"], 1)
        r.mine(1)
        r.js("token", "issue")
        r.mine(101)
        r.js("token", "issue")
        s.providers = [Host(r, f"p{i}", f"10.200.{i}.2") for i in range(14)]
        s.monitors = [Host(r, f"m{i}", f"10.200.{14 + i}.2") for i in range(setting("MONITORS", 0))]
        s.servers, roster, ends = s.providers + s.monitors, [], []
        for i, h in enumerate(s.servers):
            kind = "provider" if i < 14 else "monitor"
            roster += ["--" + kind, f"{h.name},{r.js(kind, 'init', '--data-dir', h.name)['key']},{h.address}:7411"]
            near = tun(f"line{i}")
            ip(
                f"link set line{i} txqueuelen 5000 up",
                f"route add {h.address} dev line{i}",
                f"link add name rpc{i} type veth peer name rpc netns {h.space.path}",
                f"addr add 172.16.{i + 1}.1/24 dev rpc{i}",
                f"link set rpc{i} up",
            )
            with h.space:
                far = tun("line")
                ip(
                    "link set lo up",
                    "link set line txqueuelen 5000 up",
                    f"addr add {h.address}/32 dev line",
                    "route add default dev line",
                    f"addr add 172.16.{i + 1}.2/24 dev rpc",
                    "link set rpc up",
                    f"route add 172.16.0.1 via 172.16.{i + 1}.1",
                )
                if i == 1 and bad_day:
                    open("/proc/sys/net/core/somaxconn", "w").write(
                        "16"
                    )  # A full fleet fills a hung host's backlog at once.
            ends += [(near, far), (far, near)]
        s.shared = memoryview(mmap.mmap(-1, 8 * (3 + len(ends) * len(COUNTS)))).cast("d")
        s.set_round_trip(0.08)
        if os.fork() == 0:
            try:
                os.closerange(0, 3)
                carry(ends, s.shared, s.scale)
            finally:
                os._exit(0)
        r.js("network", "new", "--name", "Test", *roster, "--private-addresses")
        r.env["KESTREL_RPC_URL"] = f"http://172.16.0.1:{r.rport}"
        cap = setting("UPLOAD_MBIT", max(0.1, 0.95 * mbit / s.scale))
        for h in s.servers:
            h.start(
                "provider" if h in s.providers else "monitor",
                "run",
                "--listen",
                "0.0.0.0:7411",
                "--prover-mb",
                "0",
                "--upload-mbit",
                str(cap),
            )
        s.tip = r.rpc("getbestblockhash")
        must(lambda: all(p.status().get("state") == "synced" for p in s.providers), "the providers to sync", 90)
        for name in "KESTREL_RPC_URL", "KESTREL_RPC_COOKIE":
            del r.env[name]
        s.live = s.providers[2:]
        if bad_day:
            s.providers[0].proc.kill()
            s.providers[1].proc.send_signal(signal.SIGSTOP)

    def add(s, i, wallet=setting("WALLETS", 1)):
        net = f"10.{1 + i // 250}.{i % 250}"
        h = Host(s.r, f"n{i}", net + ".2")
        ip(
            f"link add name home{i} type veth peer name eth0 netns {h.space.path}",
            f"addr add {net}.1/24 dev home{i}",
            f"link set home{i} up",
        )
        with h.space:
            ip("link set lo up", f"addr add {net}.2/24 dev eth0", "link set eth0 up", f"route add default via {net}.1")
            if i % 5 and i > 3:
                nft(
                    'table ip home { chain c { type filter hook input priority 0; iifname "eth0" ct state new drop; }; }'
                )
        h.start("node")
        s.nodes.append(h)
        must(lambda: h.status().get("state") == "synced" or time.sleep(1), "a node to sync", 150)
        if wallet:
            must(
                lambda: (
                    (w := h.call("POST", "/v1/wallet", {"passphrase": "", "kdf_memory_mib": 8}, 60)).get("words")
                    or w.get("code") == "wallet_exists"
                ),
                "a wallet",
            )
        return h

    def arrive(s, seconds):
        """The nodes start one by one."""
        start, jobs = time.time(), []
        with ThreadPoolExecutor(64) as pool:
            for i in range(s.size):
                time.sleep(max(0, start + seconds * i / s.size - time.time()))
                jobs.append(pool.submit(s.add, i))
        for job in jobs:
            job.result()

    def narrow(s, on=True):
        """Gives the servers their scaled lines, or unlimited ones."""
        if s.line == "random":
            s.shared[0] = s.rate * on
            return

        def queue(name):
            subprocess.run(["tc", "qdisc", "del", "dev", name, "root"], capture_output=True)
            lines = [f"qdisc add dev {name} root handle 1: tbf rate {int(8 * s.rate)} burst 3000 limit 6000"] + [
                f"qdisc add dev {name} parent 1:1 pfifo limit 8"
            ] * (s.line == "pfifo")
            if on:
                subprocess.run(["tc", "-batch", "-"], input="\n".join(lines) + "\n", text=True, check=True)

        def police(names):
            if s.line != "nft":
                return [queue(name) for name in names]
            rules = "".join(f'iifname "{n}" limit rate over {int(s.rate)} bytes/second drop; ' for n in names if on)
            nft(
                f"table ip line\ndelete table ip line\ntable ip line {{ chain c {{ type filter hook prerouting priority 0; ip saddr 10.200.0.0/16 ip daddr 10.200.0.0/16 accept; {rules} }}; }}"
            )

        police(f"line{i}" for i in range(len(s.servers)))
        for h in s.servers:
            with h.space:
                police(["line"])

    def set_round_trip(s, seconds):
        s.shared[-1] = seconds / 2

    def mine(s):
        s.tip = s.r.mine(1)[0]

    def states(s):
        """How many nodes are in each state. `synced` means at the newest block."""

        def one(h):
            v = h.status()
            if (
                s.totals
                and v.get("state") == "synced"
                and ((h.call("GET", "/v1/wallet/balance").get("coin") or {}).get("block") or {}).get("hash") != s.tip
            ):
                return "synced, coin total behind"
            return (
                "no answer"
                if not v.get("state")
                else v["code"]
                if v["state"] != "synced"
                else "synced"
                if v["block"]["hash"] == s.tip
                else "synced below the tip"
            )

        return collections.Counter(s.pool.map(one, list(s.nodes)))

    def counts(s):
        return (
            time.time(),
            s.shared.tolist(),
            sum(p.metric("callers_total") for p in s.live),
            sum(p.metric("shed_callers_total") for p in s.live),
        )

    def load(s, since, now=None):
        """What a live provider's line was offered since `counts()` gave `since`, scaled up to the full fleet."""
        now = now or s.counts()
        seconds = now[0] - since[0]

        def each(hosts, way, name):
            cells = [2 + (2 * s.servers.index(h) + way) * len(COUNTS) + COUNTS.index(name) for h in hosts]
            return sum(now[1][c] - since[1][c] for c in cells) / max(1, len(cells)) / seconds * s.scale

        mbit = lambda *a: round(each(*a) / 125_000)
        return {
            "in": mbit(s.live, 0, "offered"),
            "udp in": mbit(s.live, 0, "udp"),
            "out": mbit(s.live, 1, "offered"),
            "syn/s": round(each(s.live, 0, "syn")),
            "quic/s": round(each(s.live, 0, "quic")),
            "callers/s": round((now[2] - since[2]) / len(s.live) / seconds * s.scale),
            "shed/s": round((now[3] - since[3]) / len(s.live) / seconds * s.scale),
            "hung in": mbit(s.providers[1:2], 0, "offered"),
        }

    def watch(s, seconds, hold=15, block_every=150):
        """Samples every node until all have been synced for `hold` seconds. Gives when that began, or None, and the samples."""
        start, since, samples, before, mined = time.time(), None, [], s.counts(), time.time()
        while time.time() < start + seconds or since is not None:
            time.sleep(2)
            at, states = time.time() - start, s.states()
            samples.append((at, states))
            if time.time() > before[0] + 9:
                now = s.counts()
                say(
                    f"{time.time() - s.began:4.0f} +{at:3.0f}s",
                    dict(states),
                    s.load(before, now),
                    f"late {s.shared[1]:.2f}",
                )
                before = now
            since = None if states["synced"] < len(s.nodes) else at if since is None else since
            if since is not None and at >= since + hold:
                break
            if time.time() > mined + block_every:
                s.mine()
                mined = time.time()
        if dead := [h.name for h in s.nodes + s.live if h.proc.poll() is not None]:
            raise RuntimeError(f"these ended by themselves: {dead}")
        return since, samples

    def settle(s, seconds):
        """Waits until every node is synced and the lines are under a third full for 15 s. Gives that load, or None."""
        end = time.time() + seconds
        while time.time() < end:
            before = s.counts()
            time.sleep(15)
            load, states = s.load(before), s.states()
            say("settling", dict(states), load)
            if states["synced"] == len(s.nodes) and load["in"] < 33:
                return load

    def nap(s, hosts, seconds=5):
        for h in hosts:
            h.proc.send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        for h in hosts:
            h.proc.send_signal(signal.SIGCONT)


class Remote(Trader):
    """A node of a fleet, with a trader's methods."""

    def __init__(s, fleet, i, words=None):
        s.rig, s.host = fleet.r, fleet.add(i, wallet=False)
        s.name, s.api = s.host.name, s.host.api
        s.post("/v1/wallet/restore", words=words, passphrase="") if words else s.post("/v1/wallet", passphrase="")
        s.caught_up(120)

    proc = property(lambda s: s.host.proc)

    def start(s):
        s.host.start()

    def call(s, *args):
        with s.host.space:
            return super().call(*args)


def timed(f):
    start = time.time()
    value = f()
    return round(time.time() - start, 2), value


def recovery(r, disturb, what, totals=False):
    """Lets a fleet become calm on scaled lines, calls `disturb`, which gives how many nodes it has paused, and
    judges whether all are synced again in time. NODES=22 is a tenth of the fleet on the same lines, and MBIT=200 half.
    With `totals`, a node counts only once its wallet's base-coin total is for the newest block too."""
    nodes, seconds = setting("NODES", 220), setting("WATCH", 240)
    fleet = Fleet(r, nodes, fleet_of=220, mbit=setting("MBIT", 100.0))
    fleet.arrive(nodes / 2)  # On unlimited lines, which stands for a slow arrival.
    if not fleet.settle(120):
        raise RuntimeError("the fleet did not become calm on unlimited lines")
    fleet.narrow()
    fleet.mine()
    fleet.totals = totals
    if not (calm := fleet.settle(75)):
        raise RuntimeError("the fleet did not become calm on the scaled lines")
    wakes = lambda: sum(fleet.pool.map(lambda h: h.metric("wakes_total"), fleet.nodes))
    fleet.shared[1] = 0
    expected = wakes() + (0 if CONTROL else disturb(fleet))
    before = fleet.counts()
    back, samples = fleet.watch(seconds, hold=90 if CONTROL else 15)
    load = fleet.load(before)
    unsynced = [(at, nodes - states["synced"] - states["synced below the tip"]) for at, states in samples]
    offered = (
        f"scaled up to 200,000, a provider was offered {calm['in']} Mbit/s before, then {load['in']} in ({load['udp in']} UDP) "
        f"and {load['out']} out, with {load['quic/s']} QUIC first packets and {load['syn/s']} SYNs a second"
    )
    if back is not None:
        return (
            True,
            f"all {nodes} nodes were synced {back:.0f} s after {'no disturbance' if CONTROL else what}; {offered}",
        )
    if (paused := wakes() - expected) > nodes / 20 or fleet.shared[1] > 2.5:
        raise RuntimeError(
            f"the machine was starved: {paused:.0f} unplanned pauses, and the lines ran {fleet.shared[1]:.1f} s late"
        )
    last = [count for at, count in unsynced if at > seconds - 60]
    course = ", ".join(
        f"{min(unsynced, key=lambda it: abs(it[0] - at))[1]} at {at} s" for at in range(60, seconds + 1, 60)
    )
    return (
        not min(last),
        f"{'wallets behind' if totals else 'unsynced'} of {nodes} after {what}: {course}, and never under {min(last)} in the last minute; {offered}",
    )
