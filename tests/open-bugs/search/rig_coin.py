"""Adds wallets' base coin and tokens to rig_check's scripted chain. Each block knows every wallet's true totals."""

from rig_check import *
from rig_doubts import *
import queue


class Purse:
    """The scripts of one wallet."""

    def __init__(s, node, words=None):
        s.words = words or node.post("/v1/wallet", passphrase="")["words"]
        s.descriptors = node.get("/v1/wallet")["descriptors"]

    def script(s, chain, index):
        return derive(s.descriptors[chain], index)


class Money(Chain):
    """`block.outs` maps each wallet's unspent outpoint to (purse, coin, tokens). `block.moves` are the wallets' transactions."""

    def __init__(s, *a, **k):
        super().__init__(*a, **k)
        s.zero.outs = s.genesis.outs = {}
        s.zero.moves = s.genesis.moves = []

    def pay(s, purse, value=None, index=None):
        value = value or s.rng.randrange(10**4, 10**7)
        raw = tx([s.rng.randbytes(36)], [(value, purse.script(0, s.rng.randrange(15) if index is None else index))])
        return dict(raw=raw, ins=[], outs={h2(raw) + bytes(4): (purse, value, 0)}, who={purse})

    def spend(s, point, out, change=True):
        """Another copy of the wallet spends a coin."""
        purse, value, _ = out
        rest = value // 2 if change and value > 4000 else 0
        raw = tx(
            [point],
            [(value - rest - 200, b"\x00\x14" + s.rng.randbytes(20))]
            + [(rest, purse.script(1, s.rng.randrange(15)))] * bool(rest),
        )
        return dict(raw=raw, ins=[point], outs={h2(raw) + b"\1\0\0\0": (purse, rest, 0)} if rest else {}, who={purse})

    def block(s, parent, moves=(), transfers=1, others=0, gift=None, when=None):
        outs, kept, entries, txs = dict(parent.outs), [], dict(parent.entries), []
        for m in moves:
            if all(p in outs for p in m["ins"]) and not any(p in outs for p in m["outs"]):
                for p in m["ins"]:
                    del outs[p]
                outs.update(m["outs"])
                kept.append(m)
                txs.append(m["raw"])
        if gift:
            point = max(entries, key=lambda p: entries[p][0])
            total, owner = entries.pop(point)
            n = s.rng.randrange(1, 1000)
            txs.append(
                marked(
                    [point], [(546, gift.script(2, s.rng.randrange(15))), (546, OWNERS[owner])], b"\1\1\0" + varint(n)
                )
            )
            txid = h2(txs[-1])
            entries[txid + b"\1\0\0\0"] = (total - n, owner)
            outs[txid + bytes(4)] = (gift, 546, n)
        stand_in = Block()
        stand_in.__dict__.update(parent.__dict__)
        stand_in.entries = entries
        b = s.mine(stand_in, 1, transfers, others, when, extra=txs)
        b.parent, b.outs, b.moves = parent, outs, kept
        b.gifts = [(gift, txid)] if gift else []
        return b

    def grow(s, parent, count, **k):
        for _ in range(count):
            parent = s.block(parent, **k)
        return parent


def coin_of(block, purse):
    return sum(v for p, v, _ in block.outs.values() if p is purse)


def tokens_of(block, purse):
    return sum(t for p, _, t in block.outs.values() if p is purse)


class Socks:
    """A SOCKS5 proxy on loopback. It holds what the ports in `slow` send back for `delay` seconds.
    With a `rate` in bytes a second, all connections share a downlink of that speed in equal turns."""

    def __init__(s, slow):
        s.slow, s.delay, s.port, s.rate, s.free_at, s.turn = set(slow), 0, port(), 0, 0, threading.Lock()
        s.server = socket.create_server(("127.0.0.1", s.port))
        threading.Thread(target=s.accept, daemon=True).start()

    def accept(s):
        while True:
            threading.Thread(target=s.serve, args=s.server.accept()[:1], daemon=True).start()

    def serve(s, near):
        take = lambda n: near.recv(n, socket.MSG_WAITALL)
        with contextlib.suppress(OSError, IndexError):
            methods = take(take(2)[1])
            near.sendall(b"\5\0" if 0 in methods else b"\5\2")
            if 0 not in methods:
                take(take(2)[1])
                take(take(1)[0])
                near.sendall(b"\1\0")
            kind = take(4)[3]
            take({1: 4, 4: 16}.get(kind) or take(1)[0])
            to = int.from_bytes(take(2))
            far = socket.socket()
            far.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
            far.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
            far.connect(("127.0.0.1", to))
            near.sendall(b"\5\0\0\1" + bytes(6))
            for end in near, far:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=s.copy, args=(near, far, False), daemon=True).start()
            s.copy(far, near, to in s.slow, True)
            far.close()
        near.close()

    def pace(s, count):
        with s.turn:
            s.free_at = at = max(s.free_at, time.time() - 0.02) + count / s.rate
        sleep_until(at)

    def copy(s, source, sink, is_slow, is_down=False):
        line = queue.Queue()

        def deliver():
            with contextlib.suppress(OSError):
                while (item := line.get())[1]:
                    sleep_until(item[0])
                    sink.sendall(item[1])
                sink.shutdown(socket.SHUT_RDWR)

        sender = threading.Thread(target=deliver, daemon=True)
        sender.start()
        with contextlib.suppress(OSError):
            while sender.is_alive() and (data := source.recv(2920 if s.rate else 1 << 20)):
                if is_down and s.rate:
                    s.pace(len(data))
                line.put((time.time() + s.delay * is_slow, data))
        line.put((0, b""))
        sender.join()


def thin_downlinks(splits, speeds):
    """Gives each host a downlink of so many Mbit/s, with 1,500-byte packets and a queue of 0.4 s. The hosts must accept no callers."""

    def do(command):
        subprocess.run(command.split(), check=True, capture_output=True)

    do("ip link set lo mtu 1500 gso_max_size 1500")
    do("tc qdisc add dev lo root handle 1: htb default 1")
    do("tc class add dev lo parent 1: classid 1:1 htb rate 20gbit quantum 60000")
    rules = ""
    for number, (host, mbit) in enumerate(speeds.items(), 2):
        do(f"tc class add dev lo parent 1: classid 1:{number} htb rate {mbit}mbit")
        do(f"tc qdisc add dev lo parent 1:{number} tbf rate {mbit}mbit burst 4k latency 400ms")
        rules += f"ct mark {host.group} ct direction reply meta priority set 1:{number}\n"
    splits.nft("table inet t {\nchain o { type filter hook postrouting priority 0;\n" + rules + "}\n}")
