"""Adds to rig_check.py: a provider whose operator forges one block's table (docs/spec/index.md), a desk, and the project's example."""

import ctypes
import glob
from rig_check import *


def blake3(data):
    """Of one chunk."""
    assert len(data) <= 1024
    iv = [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19]
    cv, M = iv, 0xFFFFFFFF
    blocks = [data[i : i + 64] for i in range(0, len(data), 64)]
    for n, block in enumerate(blocks):
        m = list(struct.unpack("<16I", block.ljust(64, b"\0")))
        v = cv + iv[:4] + [0, 0, len(block), (n == 0) | (n == len(blocks) - 1) * 10]
        for _ in range(7):
            for i, (a, b, c, d) in enumerate(
                [
                    (0, 4, 8, 12),
                    (1, 5, 9, 13),
                    (2, 6, 10, 14),
                    (3, 7, 11, 15),
                    (0, 5, 10, 15),
                    (1, 6, 11, 12),
                    (2, 7, 8, 13),
                    (3, 4, 9, 14),
                ]
            ):
                for word, r, s in (m[2 * i], 16, 12), (m[2 * i + 1], 8, 7):
                    v[a] = v[a] + v[b] + word & M
                    x = v[d] ^ v[a]
                    v[d] = (x >> r | x << 32 - r) & M
                    v[c] = v[c] + v[d] & M
                    x = v[b] ^ v[c]
                    v[b] = (x >> s | x << 32 - s) & M
            m = [m[i] for i in (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)]
        cv = [v[i] ^ v[i + 8] for i in range(8)]
    return struct.pack("<8I", *cv)


def xxh3(seed, data):
    f = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
    f.restype = ctypes.c_uint64
    return struct.pack("<Q", f(data, ctypes.c_size_t(len(data)), ctypes.c_uint64(seed)))


def piece_file(provider, block):
    return f"{provider.dir}/index-{block.height}-{block.height}-{block.hash}.piece"


def table_in(path):
    data = open(path, "rb").read()
    return data[12 : 12 + struct.unpack("<I", data[:4])[0]]


def piece(block, table):
    def record(at, body):
        return struct.pack("<I", len(body)) + xxh3(int.from_bytes(block.id[:8], "little") ^ at ^ 1 << 56, body) + body

    name = blake3(b"\2\0" + struct.pack("<I", block.height) + block.id + table)
    first = record(0, table)
    return (
        first
        + record(len(first), b"\x20" + block.parent.id + name + b"\0\1" + name + b"\2\0")
        + struct.pack("<Q", len(first))
    )


def forge(provider, block, like):
    """Gives a stopped provider, for `block`, the table that it has saved for the block `like`."""
    true = open(piece_file(provider, like), "rb").read()
    table = table_in(piece_file(provider, like))
    if piece(like, table) != true:
        raise RuntimeError("the index's files have another format: " + true.hex() + " " + piece(like, table).hex())
    if os.path.exists(piece_file(provider, block)):
        os.remove(piece_file(provider, block))
    with open(piece_file(provider, block), "wb") as file:
        file.write(piece(block, table))


CHARS = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"


def script_of(address):
    data = [CHARS.index(c) for c in address.rsplit("1", 1)[1][:-6]]
    bits = "".join(f"{v:05b}" for v in data[1:])
    n = len(bits) // 8
    return bytes([data[0] and 0x50 + data[0], n]) + int(bits[: 8 * n], 2).to_bytes(n, "big")


def open_desk(node, count=10):
    wallet(node)
    node.post("/v1/wallet/deposits/open", count=count)
    must(lambda: node.get("/v1/wallet").get("rescanning_from", 0) is None, "the search")


def customer(node, index):
    return node.post("/v1/wallet/deposits/addresses", customers=[{"index": index}])["customers"][0]


def feed(node):
    return node.get("/v1/wallet/deposits?limit=1000&after=0")


def cli(node, *args):
    done = subprocess.run(
        [BIN, *map(str, args), "--data-dir", node.dir],
        env=node.net.env,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    return done.returncode, done.stdout.strip()


def text_of(node, path):
    c = http.client.HTTPConnection("127.0.0.1", node.api, timeout=30)
    c.request("GET", path, None, {"Authorization": "Bearer " + open(node.dir + "/api.token").read().strip()})
    got = c.getresponse()
    return got.status, got.read().decode()


def credit(node, token, books="books"):
    """Runs examples/python/credit.py."""
    script = os.environ.get("EXAMPLES", "") + "/credit.py"
    if not os.path.exists(script):
        raise RuntimeError("EXAMPLES must name the folder examples/python")
    env = node.net.env | {"KESTREL_TOKEN": token, "KESTREL_API": f"127.0.0.1:{node.api}"}
    done = subprocess.run(
        [sys.executable, "-B", script, f"{node.net.dir}/{books}"],
        env=env,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    return done.returncode, done.stdout.strip()


def keyed(node, route, key=None, **body):
    c = http.client.HTTPConnection("127.0.0.1", node.api, timeout=90)
    c.request(
        "POST",
        "/v1/wallet/" + route,
        json.dumps(body),
        {"Content-Type": "application/json", "Authorization": "Bearer " + open(node.dir + "/api.token").read().strip()}
        | ({"Idempotency-Key": key} if key else {}),
    )
    return json.loads(c.getresponse().read())


def parse(raw):
    """A small transaction without its witnesses, its inputs' outpoints, and its outputs."""
    start = at = 6 if raw[4] == 0 else 4
    ins, outs = [], []
    count = raw[at]
    at += 1
    for _ in range(count):
        ins.append(raw[at : at + 36])
        at += 41 + raw[at + 36]
    count = raw[at]
    at += 1
    for _ in range(count):
        outs.append((int.from_bytes(raw[at : at + 8], "little"), raw[at + 9 : at + 9 + raw[at + 8]]))
        at += 9 + raw[at + 8]
    return raw[:4] + raw[start:at] + raw[-4:], ins, outs


def mempool(providers):
    """Has these providers' full nodes take any transaction. Gives the list of those, as `parse` reads them."""
    taken = []

    def hook(method, params):
        if method == "sendrawtransaction":
            it = parse(bytes.fromhex(params[0]))
            it in taken or taken.append(it)
            return h2(it[0])[::-1].hex()
        if method in ("getmempoolentry", "getrawtransaction"):
            raise Refused(-5, "Transaction not in mempool")

    for p in providers:
        p.full.hook = hook
    return taken
