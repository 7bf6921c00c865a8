"""A cluster on loopback: a miner's litecoind, providers that each have a litecoind of their own, and lite nodes.
Every call and fault is recorded. Cuts need a network namespace and nftables."""

import base64
import http.client
import http.server
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time


def until(f, seconds=30, step=0.15):
    end = time.time() + seconds
    while time.time() < end:
        try:
            v = f()
            if v:
                return v
        except (OSError, RuntimeError, KeyError, ValueError, TypeError, http.client.HTTPException):
            pass
        time.sleep(step)
    return None


def must(f, what, seconds=60):
    v = until(f, seconds)
    if not v:
        raise RuntimeError("timed out: " + what)
    return v


class Proc:
    def __init__(s, c, name):
        s.c, s.name, s.p, s.paused = c, name, None, False
        s.port, s.listen = c.free_port(), c.free_port()
        s.gid = 30000 + len(c.procs)
        c.procs.append(s)
        s.dir = f"{c.dir}/{name}"

    def note(s, what, **k):
        s.c.rec(type="fault", host=s.name, what=what, at=time.time(), **k)

    def start(s):
        s.note("start")
        s.paused = False
        with open(s.dir + ".log", "ab") as log:
            s.p = subprocess.Popen(
                s.argv,
                cwd=s.c.dir,
                env=s.env,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                **({"group": s.gid} if s.c.cuts else {}),
            )
        return s

    def kill(s, sig=signal.SIGKILL):
        if not s.p:
            return
        if s.p.poll() is not None:
            s.note("died", rc=s.p.returncode)
        else:
            s.note("kill", sig=int(sig))
            s.p.send_signal(sig)
            s.p.send_signal(signal.SIGCONT)
            try:
                s.p.wait(30)
            except subprocess.TimeoutExpired:
                s.note("hung-at-stop")
                s.p.kill()
                s.p.wait()
        s.p = None

    def pause(s):
        s.p.send_signal(signal.SIGSTOP)
        s.paused = True
        s.note("pause")

    def resume(s):
        s.note("resume")
        s.paused = False
        s.p.send_signal(signal.SIGCONT)


class Full(Proc):
    def __init__(s, c, name, peers=(), flags=()):
        super().__init__(c, name)
        os.mkdir(s.dir)
        s.env = c.env
        s.cookie = s.dir + "/regtest/.cookie"
        s.argv = [
            "litecoind",
            "-regtest",
            f"-datadir={name}",
            f"-rpcport={s.port}",
            "-rpcbind=127.0.0.1",
            "-rpcallowip=127.0.0.1",
            f"-bind=127.0.0.1:{s.listen}",
            f"-port={s.listen}",
            "-listen=1",
            "-listenonion=0",
            "-discover=0",
            "-dnsseed=0",
            "-upnp=0",
            "-fallbackfee=0.0001",
            "-keypool=10",
            "-whitelist=noban@127.0.0.1",
            "-par=1",
            "-dbcache=20",
            "-rpcthreads=8",
            "-rpcworkqueue=64",
            "-printtoconsole=0",
            "-rpcserialversion=1",
            "-mempoolreplacement=1",
            "-datacarriersize=2000",
            *([] if c.mweb else ["-vbparams=mweb:-2:0"]),
            *flags,
        ]
        s.argv += [f"-connect=127.0.0.1:{p.listen}" for p in peers] or ["-connect=0"]

    def rpc(s, method, *params, timeout=60, wallet="miner"):
        c = http.client.HTTPConnection("127.0.0.1", s.port, timeout=timeout)
        auth = base64.b64encode(open(s.cookie, "rb").read().strip()).decode()
        try:
            c.request(
                "POST",
                "/wallet/" + wallet if s.name == "miner" else "/",
                json.dumps({"id": 0, "method": method, "params": params}),
                {"Authorization": "Basic " + auth},
            )
            r = json.loads(c.getresponse().read())
        finally:
            c.close()
        if r["error"]:
            raise RuntimeError(f"{method}: {r['error']['message']}")
        return r["result"]

    def up(s):
        must(lambda: s.rpc("getblockcount") >= 0, s.name)
        return s


class Host(Proc):
    wallet, cold, passphrase = None, False, ""

    def token(s):
        try:
            return open(s.dir + "/api.token").read().strip()
        except OSError:
            return ""

    def call(s, path, body=None, key=None, timeout=60, **tags):
        """A GET, or a POST if there is a body. The status is 0 if no reply came."""
        h = {"Authorization": "Bearer " + s.token(), "Content-Type": "application/json"}
        if key:
            h["Idempotency-Key"] = key
        sent = time.time()
        c = http.client.HTTPConnection("127.0.0.1", s.port, timeout=timeout)
        try:
            c.request("GET" if body is None else "POST", "/v1/" + path, None if body is None else json.dumps(body), h)
            r = c.getresponse()
            raw = r.read()
            status = r.status
            try:
                v = json.loads(raw or "null")
            except ValueError:
                v = {"text": raw.decode()}
        except (OSError, http.client.HTTPException) as e:
            status, v = 0, {"code": type(e).__name__}
        finally:
            c.close()
        p, _, q = path.partition("?")
        if not tags.get("quiet"):
            s.c.rec(
                type="call",
                host=s.name,
                path=p,
                query=q,
                body=body,
                key=key,
                sent=sent,
                at=time.time(),
                status=status,
                reply=v,
                **tags,
            )
        return status, v

    def ok(s, path, body=None, key=None, **k):
        status, v = s.call(path, body, key, **k)
        if status != 200:
            raise RuntimeError(f"{s.name} {path}: {status} {v}")
        return v

    def get(s, path):
        return s.ok(path)

    def post(s, path, **body):
        return s.ok(path, body)

    def balance(s):
        return s.get("wallet/balance")

    def history(s):
        return s.get("wallet/history?limit=10000")

    def item(s, item):
        return s.get(f"wallet/history/{item['id'] if isinstance(item, dict) else item}")

    def synced(s, seconds=60):
        return must(
            lambda: (v := s.get("status"))["state"] == "synced" and v["block"]["hash"] == s.c.tip(),
            s.name + " to sync",
            seconds,
        )

    def caught_up(s, seconds=60):
        return must(
            lambda: (
                (b := s.balance())["block"]["hash"] == s.c.tip() == b["coin"]["block"]["hash"]
                and b["coin"]["total"] is not None
                and b
            ),
            s.name + " to catch up",
            seconds,
        )

    def create(s, words=None, passphrase=""):
        s.synced()
        s.passphrase = passphrase
        k = {"kdf_memory_mib": 8} if passphrase else {}
        if words:
            s.words = words
            s.post("wallet/restore", words=words, passphrase=passphrase, **k)
        else:
            s.words = s.post("wallet", passphrase=passphrase, **k)["words"]
        s.wallet = s.get("wallet")["descriptors"]
        s.c.rec(type="wallet", host=s.name, descriptors=s.wallet, at=time.time())
        return s

    def watch_only(s):
        """Makes keys with `kestrel signer`, and a wallet that only watches them."""
        s.synced()
        s.cold, s.words = True, None
        net = ("--network", "launch/network.toml")
        rc, text, _ = s.c.cli("signer", "create", s.name + ".keys", "--no-passphrase", *net)
        if rc:
            raise RuntimeError(text)
        s.post("wallet/watch", descriptors=s.c.cli("signer", "descriptors", "--keys", s.name + ".keys", *net)[2])
        s.wallet = s.get("wallet")["descriptors"]
        s.c.rec(type="wallet", host=s.name, descriptors=s.wallet, cold=True, at=time.time())
        return s

    def sign(s, psbts):
        r = subprocess.run(
            [s.c.bin, "signer", "sign", "--keys", s.name + ".keys", "--yes", "--network", "launch/network.toml", "-"],
            cwd=s.c.dir,
            env=s.c.env,
            input="\n".join(psbts),
            capture_output=True,
            text=True,
            timeout=60,
        )
        s.c.rec(type="signer", host=s.name, rc=r.returncode, shown=r.stderr, psbts=psbts, at=time.time())
        return r.stdout.split() if r.returncode == 0 else None

    def cli(s, *args, **k):
        return s.c.cli(*args, "--data-dir", s.name, **k)


class Cluster:
    mweb = False

    def __init__(s, binary, folder=None, cuts=False, record=False):
        s.bin, s.cuts, s.procs, s.keep = os.path.abspath(binary), cuts, [], bool(folder)
        s.dir = os.path.abspath(folder) if folder else tempfile.mkdtemp(prefix="kst-orders-")
        os.makedirs(s.dir, exist_ok=True)
        s.env = {k: v for k, v in os.environ.items() if not k.startswith("KESTREL_")}
        s.env.update(HOME=s.dir, TOKIO_WORKER_THREADS="2", RAYON_NUM_THREADS="2")
        s.out = open(s.dir + "/record.jsonl", "a") if record else None
        s.lock = threading.Lock()
        s.next_port = random.randrange(10000, 30000)

    def rec(s, **row):
        if s.out:
            line = json.dumps(row) + "\n"
            with s.lock:
                s.out.write(line)

    def free_port(s):
        while True:
            s.next_port += 1
            try:
                with socket.socket() as t:
                    t.bind(("127.0.0.1", s.next_port))
                return s.next_port
            except OSError:
                pass

    def close(s):
        for p in s.procs:
            if p.p and p.p.poll() is not None:
                p.note("died", rc=p.p.returncode)
            if p.p:
                p.p.kill()
                p.p.wait()
        if s.out:
            with s.lock:
                s.out.close()
                s.out = None
        if not s.keep:
            shutil.rmtree(s.dir, ignore_errors=True)

    def rpc(s, *a, **k):
        return s.miner.rpc(*a, **k)

    def tip(s):
        return s.rpc("getbestblockhash")

    def mine(s, n=1):
        return s.rpc("generatetoaddress", n, s.reward)

    def mine_only(s, *txs):
        return s.rpc("generateblock", s.reward, list(txs))["hash"]

    def pooled(s, txid, seconds=15):
        return bool(until(lambda: txid in s.rpc("getrawmempool"), seconds))

    def cli(s, *args, timeout=90, env={}):
        r = subprocess.run(
            [s.bin, *map(str, args)],
            cwd=s.dir,
            env=s.env | env,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=timeout,
        )
        return r.returncode, (r.stdout + r.stderr).strip(), r.stdout

    def js(s, *args):
        rc, text, out = s.cli(*args, "--json", env=s.rpc_env(s.miner))
        if rc:
            raise RuntimeError(f"{args[0]}: {text}")
        return json.loads(out)

    def rpc_env(s, full):
        return {"KESTREL_RPC_URL": f"http://127.0.0.1:{full.port}", "KESTREL_RPC_COOKIE": full.cookie}

    def launch(s, providers=1, own_full_nodes=False, monitors=0, proxy=None):
        s.miner = Full(s, "miner", flags=["-txindex"]).start().up()
        s.rpc("createwallet", "miner")
        s.reward = s.rpc("getnewaddress", "", "bech32")
        s.mine(130)
        s.fulls = []
        for i in range(providers if own_full_nodes else 0):
            s.fulls.append(Full(s, f"full{i}", [s.miner] + s.fulls[-1:], ["-disablewallet"]).start())
        s.mine(301)
        if s.mweb:
            s.rpc("sendtoaddress", s.rpc("getnewaddress", "", "mweb"), 20)
        s.mine(1)
        address = s.js("token", "issue", "--chain", "litecoin-regtest", "--supply", 10000000)["address"]
        s.rpc("sendtoaddress", address, 5)
        s.mine(1)
        s.js("token", "issue")
        first = s.mine(101)[0]
        s.js("token", "issue")
        b = s.rpc("getblock", first)
        s.genesis_height = b["height"]
        s.rec(type="genesis", txid=b["tx"][1], height=b["height"])
        s.providers, roster = [Host(s, f"prov{i}") for i in range(providers)], []
        for i, p in enumerate(s.providers):
            p.full = s.fulls[i].up() if s.fulls else s.miner
            p.env = s.env | s.rpc_env(p.full)
            if proxy:
                p.env["KESTREL_RPC_URL"] = rpc_proxy(s, p.full, lambda *a, i=i: proxy(i, *a))
            key = json.loads(s.cli("provider", "init", "--data-dir", p.name, "--json", env=p.env)[2])["key"]
            roster += ["--provider", f"{p.name},{key},127.0.0.1:{p.listen}"]
            p.argv = [
                s.bin,
                "provider",
                "run",
                "--data-dir",
                p.name,
                "--network",
                "launch/network.toml",
                "--listen",
                f"127.0.0.1:{p.listen}",
                "--api",
                f"127.0.0.1:{p.port}",
                "--prover-mb",
                "0",
            ]
        s.monitors = [Host(s, f"mon{i}") for i in range(monitors)]
        for m in s.monitors:
            m.env = s.env
            key = json.loads(s.cli("monitor", "init", "--data-dir", m.name, "--json")[2])["key"]
            roster += ["--monitor", f"{m.name},{key},127.0.0.1:{m.listen}"]
            m.argv = [
                s.bin,
                "monitor",
                "run",
                "--data-dir",
                m.name,
                "--network",
                "launch/network.toml",
                "--listen",
                f"127.0.0.1:{m.listen}",
                "--api",
                f"127.0.0.1:{m.port}",
            ]
        s.js("network", "new", "--name", "Test", *roster, "--private-addresses")
        for f in s.fulls:
            must(lambda: f.rpc("getbestblockhash") == s.tip(), f.name)
        for p in s.providers + s.monitors:
            p.start()
        s.issuer = s.node("issuer").create(open(s.dir + "/launch/issuer.words").read())
        s.issuer.caught_up()
        return s.issuer

    def node(s, name, *flags):
        n = Host(s, name)
        n.env = s.env
        n.argv = [
            s.bin,
            "node",
            "--data-dir",
            name,
            "--network",
            "launch/network.toml",
            "--listen",
            f"127.0.0.1:{n.listen}",
            "--api",
            f"127.0.0.1:{n.port}",
            *flags,
        ]
        return n.start()

    def fund(s, nodes, tokens=10000, coins=(1,)):
        for i, n in enumerate(nodes):
            if tokens:
                item = s.issuer.post(
                    "wallet/send", to=n.post("wallet/receive", fresh=True)["token_address"], amount=str(tokens)
                )
                if not s.pooled(item["txid"]):
                    raise RuntimeError("funding")
            for coin in coins:
                s.pay(n.post("wallet/receive", fresh=True)["coin_address"], coin)
            if i % 4 == 3:
                s.mine()
                s.issuer.caught_up()
        s.mine()
        for n in nodes:
            n.caught_up()

    def pay(s, address, coin):
        return s.rpc("sendtoaddress", address, coin)

    def cut(s, name, side_a, side_b):
        """Drops what either side sends to the other's port for peers."""
        l = lambda side, f: "{" + ",".join(str(getattr(p, f)) for p in side) + "}"
        marks = " ".join(f"meta skgid {p.gid} meta mark set {p.gid};" for p in side_a + side_b)
        drops = " ".join(
            f"meta mark {l(a, 'gid')} meta l4proto {{tcp,udp}} th dport {l(b, 'listen')} drop;"
            for a, b in ((side_a, side_b), (side_b, side_a))
        )
        rules = f"table ip {name} {{\nchain o {{ type filter hook output priority 0; {marks} }}\nchain i {{ type filter hook input priority 0; {drops} }}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        s.rec(type="cut", name=name, a=[p.name for p in side_a], b=[p.name for p in side_b], at=time.time())

    def heal(s, name):
        s.rec(type="heal", name=name, at=time.time())
        subprocess.run(["nft", "delete", "table", "ip", name], check=True)


def run(case):
    c = Cluster(sys.argv[1], os.environ.get("KEEP"))
    try:
        good, line = case(c)
        code = 0 if good else 1
        line = ("PASS: " if good else "FAIL: ") + line
    except Exception as error:
        if os.environ.get("LOUD"):
            import traceback

            traceback.print_exc()
        code, line = 2, f"SETUP ERROR: {error}"
    finally:
        c.close()
    print(" ".join(line.split()))
    sys.exit(code)


def say(*a):
    if os.environ.get("LOUD"):
        print(*a, flush=True)


CONTROL = bool(os.environ.get("CONTROL"))


def traders(c, names, tokens=10000, coins=(1, 1), **launch):
    """Launches a token, and gives wallets whose funds are final."""
    c.launch(**launch)
    nodes = [c.node(name).create() for name in names.split()]
    c.fund(nodes, tokens, coins)
    step(c, *nodes, blocks=7)
    return nodes


def step(c, *nodes, blocks=1):
    """Lets what was sent arrive, mines it, and waits for the nodes."""
    time.sleep(1.5)
    c.mine(blocks)
    for n in nodes:
        n.caught_up()
    time.sleep(1)


def show(n):
    for i in n.history()["items"][::-1]:
        say("  ", n.name, short(i))


def book(n):
    return must(lambda: (b := n.get("market/book"))["complete"] and b, "the book")


def rows(n, side):
    return [(r["kind"], int(r["tokens"]), int(r["price"])) for r in book(n)[side]]


def offers(c, seller, lots, *watchers):
    """Makes standing offers of (tokens, price), and waits until the watchers' books have them."""
    items = [seller.post("wallet/sell", tokens=str(t), price=str(p), allow_crossing=True) for t, p in lots]
    settle(c, seller, *watchers)
    for n in watchers:
        must(lambda: {i["offer"]["text"] for i in items} <= {r["offer"] for r in book(n)["asks"]}, "the offers")
    return items


def settle(c, *nodes, blocks=1):
    """Mines once the mempool has stood still for a moment."""
    last = None
    while (now := c.rpc("getrawmempool")) != last:
        last = now
        time.sleep(1.5)
    c.mine(blocks)
    for n in nodes:
        n.caught_up()
    time.sleep(1)


def limit(n, side, tokens, price, **rest):
    """A limit order as the manual has it: a dry run, and then the order with that reply's key and fees. Gives both replies."""
    body = {"tokens": str(tokens), "limit": str(price), "rest": rest}
    status, p = n.call("market/" + side, body | {"dry_run": True})
    if status != 200:
        return p, None
    return p, n.call("market/" + side, body | {"fee_rate": p["fee_rate"], "max_fee": p["max_fee"]}, p["key"])[1]


def cancel(n, item, **more):
    path = f"wallet/history/{item['id'] if isinstance(item, dict) else item}/cancel"
    p = n.post(path, dry_run=True, **more)
    return p, n.call(path, {"fee_rate": p["fee_rate"] or None, "agreed": p["agreed"]}, p["key"])


def raw(c, txid):
    return must(lambda: c.rpc("getrawtransaction", txid), "transaction " + txid, 20)


def fork(c, depth, *blocks):
    """Replaces the last blocks with longer ones that hold just these raw transactions. The providers see it in one step."""
    old = c.rpc("getblockhash", c.rpc("getblockcount") - depth + 1)
    c.reward = c.rpc("getnewaddress", "", "bech32")
    for p in c.providers:
        p.pause()
    try:
        c.rpc("invalidateblock", old)
        for txs in [*blocks] + [[]] * (depth + 1 - len(blocks)):
            c.mine_only(*txs)
        c.rpc("reconsiderblock", old)
    finally:
        for p in c.providers:
            p.resume()


def short(v):
    """A reply without its empty and wordy fields."""
    if isinstance(v, (list, tuple)):
        return [short(x) for x in v]
    if not isinstance(v, dict):
        return v
    return {
        k: short(x)
        for k, x in v.items()
        if x not in (None, [], "0", False)
        and k
        not in (
            "block",
            "time",
            "text",
            "txid",
            "received",
            "warning",
            "key",
            "psbt",
            "outpoint",
            "traded_at",
            "row",
            "expires",
        )
    }


def outbid_sale(c, seller, maker, meanwhile=lambda: None):
    """A limit sale of 500 trades 100 and makes four lots, and the maker then replaces that swap. Gives the order and its five transactions."""
    maker.post("market/quotes", side="buy", tokens="100", price="1000000", fee_budget="0")
    must(lambda: rows(seller, "bids"), "the bid")
    order = limit(seller, "sell", 500, 5000000)[1]["order"]
    time.sleep(4)
    parts = [seller.item(i) for i in order["order"]["parts"]]
    first = [raw(c, i["offer"]["outpoint"].split(":")[0] if i["offer"] else i["txid"]) for i in parts]
    meanwhile()
    status, v = cancel(maker, next(i for i in maker.history()["items"] if i["txid"] == parts[0]["txid"]), fee_rate=100)[
        1
    ]
    if status != 200 or not c.pooled(v["txid"], 30):
        raise RuntimeError(f"the maker's replacement: {v}")
    settle(c, seller, maker)
    must(lambda: seller.item(parts[0])["state"] == "conflicted", "the lost swap")
    must(lambda: seller.item(order)["order"]["resting"] == "500", "the order to make up")
    return order, first


def rpc_proxy(c, full, answer):
    """Stands between a provider and its full node. `answer(call, ask)` gives the reply to one call. Gives the URL."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

        def log_message(s, *a):
            pass

        def do_POST(s):
            def ask(call):
                h = http.client.HTTPConnection("127.0.0.1", full.port, timeout=120)
                try:
                    h.request("POST", s.path, json.dumps(call), {"Authorization": s.headers["Authorization"]})
                    return json.loads(h.getresponse().read())
                finally:
                    h.close()

            body = json.loads(s.rfile.read(int(s.headers["Content-Length"])))
            out = json.dumps(
                [answer(call, ask) for call in body] if isinstance(body, list) else answer(body, ask)
            ).encode()
            s.send_response(200)
            s.send_header("Content-Length", len(out))
            s.end_headers()
            s.wfile.write(out)

    server = http.server.ThreadingHTTPServer(("127.0.0.1", c.free_port()), Handler)
    server.handle_error = lambda *a: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


class Fees:
    """A proxy that changes only the full node's fee estimate, which regtest does not raise by itself."""

    rate = 2

    def __call__(s, provider, call, ask):
        return (
            {"id": call["id"], "error": None, "result": {"feerate": s.rate / 1e5, "blocks": 2}}
            if call["method"] == "estimatesmartfee"
            else ask(call)
        )

    def rise(s, c, rate, n):
        s.rate = rate
        must(
            lambda: c.mine_only() and n.caught_up() and until(lambda: n.get("wallet")["fee_rate"] >= rate, 5),
            "the estimate to rise",
            150,
        )
