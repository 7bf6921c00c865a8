"""Additions to rig.py for the cases about data folders, releases and backups."""

import hashlib
import os
import re
import shutil
import signal
import subprocess
import sys
import time
import tomllib
import rig
import rig_review
from rig import *

CONTROL = bool(os.environ.get("CONTROL"))
OLD = os.environ.get("OLD_KESTREL") and os.path.abspath(os.environ["OLD_KESTREL"])


def own_mounts():
    """Runs the script again in a mount namespace of its own, so that it can mount a small tmpfs."""
    if os.environ.get("IN_OWN_MOUNTS"):
        return
    os.environ["IN_OWN_MOUNTS"] = "1"
    os.execvp("unshare", ["unshare", "-m" if os.geteuid() == 0 else "-rm", sys.executable, *sys.argv])


def sh(r, line):
    p = subprocess.run(line, shell=True, cwd=r.dir, env=r.env, capture_output=True, text=True)
    if p.returncode:
        raise RuntimeError(f"{line}: {p.stderr.strip()}")
    return p.stdout


def stop(proc, sig=signal.SIGTERM):
    if proc.poll() is None:
        proc.send_signal(sig)
    proc.wait(60)


def attempt(f):
    """(result, None) or (None, the refusal)."""
    try:
        return f(), None
    except (RuntimeError, OSError) as error:
        return None, str(error)


class Node(Trader):
    """A node that is only started: no wallet is made for it."""

    def __init__(s, r, name, *flags, network="launch/network.toml", binary=None, start=True):
        s.rig, s.name, s.api, s.listen = r, name, port(), port()
        s.flags, s.network, s.binary = flags, network, binary
        if start:
            s.start()

    def start(s):
        s.proc = s.rig.spawn(
            s.name.replace("/", "-"),
            [
                s.binary or rig.BIN,
                "node",
                "--data-dir",
                s.name,
                *(["--network", s.network] if s.network else []),
                "--listen",
                f"127.0.0.1:{s.listen}",
                "--api",
                f"127.0.0.1:{s.api}",
                *s.flags,
            ],
        )

    def status(s):
        return s.get("/v1/status")

    def at_tip(s, seconds=60):
        tip = s.rig.rpc("getbestblockhash")
        return until(lambda: (it := s.status())["state"] == "synced" and it["block"]["hash"] == tip and it, seconds)

    def synced(s, seconds=90):
        it = s.at_tip(seconds)
        if not it:
            raise RuntimeError(f"timed out: {s.name} to sync")
        return it

    def log(s):
        return open(f"{s.rig.dir}/{s.name.replace('/', '-')}.log").read()


def fund(r, payer, payee, tokens=1000, coin=1):
    to = payee.addresses()
    r.rpc("sendtoaddress", to["coin_address"], coin)
    item = payer.send(to["token_address"], tokens)
    r.confirm(item, payer, payee)


def run(case):
    """As rig.run, with providers that make no run proofs, which no case here needs."""

    def lean(r):
        r.env["KESTREL_PROVER_MB"] = "0"
        return case(r)

    rig.run(lean)


def grow(r, height, *nodes):
    r.mine(height - r.rpc("getblockcount"))
    for node in nodes:
        node.caught_up()
    time.sleep(3)


def release(r, folder, source="provider", *flags):
    """Builds a release, and puts it into `folder` with a network file that pins it. A provider signs what is built from its own folder, unless release 5b2e521 wrote that."""
    os.makedirs(f"{r.dir}/{folder}", exist_ok=True)
    sh(r, f"cp launch/network.toml {folder}/")
    return r.js(
        "snapshot",
        "build",
        "--data-dir",
        source,
        "--out",
        folder + "/release.snapshot",
        "--pin-in",
        folder + "/network.toml",
        *flags,
    )


def sign(r, network, provider="provider"):
    """The provider attests the pinned release, and the maintainer gathers that. Programs before 0.5.0 sign nothing."""
    if r.cli("provider", "attest", "--help")[0]:
        return
    r.js(
        "snapshot",
        "gather",
        "--network",
        network,
        r.js("provider", "attest", network, "--data-dir", provider)["signature"],
    )


def unsigned(text):
    """A network file without its release's signatures."""
    return re.sub(
        r"(?m)^version = 2$", "version = 1", re.sub(r"(?m)^\[\[signatures\]\]\n(\w+ = .*\n)+", "", text), count=1
    )


def sign_blindly(r, network, built, provider="provider"):
    """Signs what `snapshot build` printed with the key of one of the rig's providers, which has not built it (docs/storage.md)."""
    p, order = 2**255 - 19, 2**252 + 27742317777372353535851937790883648493
    d = -121665 * pow(121666, -1, p)

    def add(a, b):
        t = d * a[0] * b[0] * a[1] * b[1]
        return (a[0] * b[1] + b[0] * a[1]) * pow(1 + t, -1, p) % p, (a[1] * b[1] + a[0] * b[0]) * pow(1 - t, -1, p) % p

    def times(k):
        total, step = (
            (0, 1),
            (15112221349535400772501151409588531511454012693041857206046113283949847762202, 4 * pow(5, -1, p) % p),
        )
        while k:
            total, step, k = add(total, step) if k & 1 else total, add(step, step), k >> 1
        return (total[1] | total[0] % 2 << 255).to_bytes(32, "little")

    number = lambda data: int.from_bytes(hashlib.sha512(data).digest(), "little")
    secret = bytes.fromhex(tomllib.load(open(f"{r.dir}/{provider}/provider.key", "rb"))["secret"])
    height, (block, pin, ledger) = (
        built["block"]["height"],
        map(bytes.fromhex, (built["block"]["hash"], built["pin"], built["ledger_hash"])),
    )
    message = (
        b"kestrel release 1\0" + rig_review.network(r)[0] + height.to_bytes(4, "little") + block[::-1] + pin + ledger
    )
    a, k = number(secret) & 2**254 - 8 | 2**254, number(secret + message) % order
    key, nonce = times(a), times(k)
    signature = nonce + ((k + number(nonce + key + message) * a) % order).to_bytes(32, "little")
    r.js(
        "snapshot",
        "gather",
        "--network",
        network,
        "kestrelsig1" + (key + height.to_bytes(4, "big") + block + pin + ledger + signature).hex(),
    )


class Provider(Node):
    def __init__(s, r, name, listen, *flags, network="launch/network.toml", binary=None):
        Node.__init__(s, r, name, *flags, network=network, binary=binary, start=False)
        s.listen = listen
        s.start()

    def start(s):
        s.proc = s.rig.spawn(
            s.name,
            [
                s.binary or rig.BIN,
                "provider",
                "run",
                "--data-dir",
                s.name,
                *(["--network", s.network] if s.network else []),
                "--listen",
                f"127.0.0.1:{s.listen}",
                "--api",
                f"127.0.0.1:{s.api}",
                *s.flags,
            ],
        )


def forward(listen, target):
    """Passes TCP connections from one loopback port to another, until the script ends."""
    import socket
    import threading

    server = socket.create_server(("127.0.0.1", listen))

    def pump(a, b):
        try:
            while data := a.recv(65536):
                b.sendall(data)
        except OSError:
            pass
        a.close()
        b.close()

    def serve():
        while True:
            near = server.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", target))
            except OSError:
                near.close()
                continue
            for pair in ((near, far), (far, near)):
                threading.Thread(target=pump, args=pair, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
