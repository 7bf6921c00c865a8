"""Additions that fit either rig: network splits, an index rebuild, a replaced deposit and a settable fee estimate."""

import contextlib
import ctypes
import glob
import http.client
import http.server
import json
import os
import shutil
import signal
import socket
import threading
import time


class Splits:
    """Drops all packets between chosen hosts of a rig_check.Net. It needs `net.marks`, and `own_namespace()`."""

    def __init__(s, net):
        if not os.environ.get("IN_NAMESPACE"):
            raise RuntimeError("splits need a namespace of their own")
        # The library, since starting `nft` takes too long for a gap of under a second.
        s.net, s.lib = net, ctypes.CDLL("libnftables.so.1")
        s.lib.nft_ctx_new.restype = ctypes.c_void_p
        s.context = ctypes.c_void_p(s.lib.nft_ctx_new(0))
        marks = "".join(f"meta skgid {h.group} ct mark 0 ct mark set {h.group}\n" for h in net.hosts)
        s.nft(
            "table inet s {\nchain o { type filter hook output priority 0;\n"
            + marks
            + "}\nchain i { type filter hook input priority 0; }\n}"
        )

    def nft(s, text):
        if s.lib.nft_run_cmd_from_buffer(s.context, text.encode()):
            raise RuntimeError("nftables refused the rules")

    def set(s, *walls):
        """Each wall is two lists of hosts. With none, the network is whole."""
        rules = [
            f"add rule inet s i ct mark {{ {','.join(str(h.group) for h in callers)} }} meta l4proto {{ tcp, udp }} th {end} {{ {','.join(str(h.listen) for h in called)} }} drop"
            for a, b in walls
            for callers, called in ((a, b), (b, a))
            for end in ("sport", "dport")
        ]
        s.nft("\n".join(["flush chain inet s i", *rules]))

    def around(s, *side):
        return side, [h for h in s.net.hosts if h not in side]


def sleep_until(when):
    time.sleep(max(0, when - time.time()))


def rebuild_index(provider, below, seconds_a_block):
    """Restarts a provider without its index, on a full node that is this slow to read each block below a height."""
    provider.kill(signal.SIGTERM)
    disk = threading.Lock()
    for name in glob.glob(provider.dir + "/index-*"):
        os.remove(name)

    def read(method, params):
        if method == "getblock" and provider.full.chain.blocks[params[0]].height < below:
            with disk:
                time.sleep(seconds_a_block)

    provider.full.hook = read
    provider.start()


def metric(host, name):
    c = http.client.HTTPConnection("127.0.0.1", host.api, timeout=10)
    try:
        c.request("GET", "/metrics", None, {"Authorization": "Bearer " + open(host.dir + "/api.token").read().strip()})
        return sum(
            float(line.split()[-1])
            for line in c.getresponse().read().decode().splitlines()
            if line.startswith("kestrel_" + name)
        )
    except OSError:
        return None
    finally:
        c.close()


def rival_of(r, txid):
    """A transaction that spends the coins of one of the miner's unmined payments elsewhere, in hex."""
    tx = r.rpc("getrawtransaction", txid, True)
    value = round(sum(out["value"] for out in tx["vout"]) - 0.001, 8)
    unsigned = r.rpc(
        "createrawtransaction", [{"txid": it["txid"], "vout": it["vout"]} for it in tx["vin"]], {r.miner: value}
    )
    return r.rpc("signrawtransactionwithwallet", unsigned)["hex"]


def settable_estimate(r):
    """Puts a proxy before a rig.Rig's full node, which gives `r.estimate`, in units a virtual byte, as its fee estimate."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm, wbufsize = "HTTP/1.1", True, -1

        def log_message(h, *a):
            pass

        def do_POST(h):
            body = h.rfile.read(int(h.headers["content-length"]))
            c = http.client.HTTPConnection("127.0.0.1", r.rport, timeout=120)
            c.request("POST", h.path, body, {"Authorization": h.headers["authorization"]})
            reply = c.getresponse()
            answer = json.loads(reply.read())
            c.close()
            asked = json.loads(body)
            for call, result in zip(asked, answer) if isinstance(asked, list) else [(asked, answer)]:
                if call["method"] == "estimatesmartfee":
                    result["result"] = {"feerate": r.estimate / 1e5, "blocks": 2}
            out = json.dumps(answer).encode()
            h.send_response(reply.status)
            h.send_header("content-length", str(len(out)))
            h.end_headers()
            h.wfile.write(out)

    class Server(http.server.ThreadingHTTPServer):
        def handle_error(v, *a):
            pass

    server = Server(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    r.estimate = 2
    r.env["KESTREL_RPC_URL"] = f"http://127.0.0.1:{server.server_port}"


def put_back(image, folder):
    """Puts a copy of a data folder back as a disk image would, which leaves each journal's marker with its time of birth."""
    for name in os.listdir(folder):
        for old in os.listdir(image) if "-last-" in name else []:
            if old.startswith(name.split("-last-")[0] + "-last-"):
                os.replace(f"{folder}/{name}", f"{image}/{old}")
    shutil.rmtree(folder)
    os.rename(image, folder)


def distant_provider(r, listen):
    """Moves a rig.Rig's provider to the port `listen`, behind a TCP proxy that holds each piece for `r.delay` seconds."""
    r.provider.terminate()
    r.provider.wait()
    server = socket.create_server(("127.0.0.1", r.pport))
    r.pport, r.delay = listen, 0
    r.start_provider()

    def copy(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                time.sleep(r.delay)
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def serve():
        while True:
            with contextlib.suppress(OSError):
                pair = server.accept()[0], socket.create_connection(("127.0.0.1", listen))
                for ends in pair, pair[::-1]:
                    threading.Thread(target=copy, args=ends, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
