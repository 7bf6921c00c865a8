"""Adds to rig_public.py: failing system calls, a provider under another command, and a restart of the full node."""

from rig_public import *


def pair(r, coins=(1,)):
    issuer = r.launch()
    t = Trader(r, "trader")
    fund(r, issuer, t, coins, (10000,))
    return issuer, t


def restart_full(r, *flags):
    r.stop_full_node()
    r.full_node(*r.flags, *flags)


def stop_provider(r):
    r.provider.terminate()
    r.provider.wait()


def provider(r, *prefix, folder="provider"):
    r.provider = r.spawn(
        "provider",
        [
            *prefix,
            BIN,
            "provider",
            "run",
            "--data-dir",
            folder,
            *NETWORK,
            "--listen",
            f"127.0.0.1:{r.pport}",
            "--api",
            f"127.0.0.1:{port()}",
        ],
    )


def log(r, name, n=400):
    return open(f"{r.dir}/{name}.log").read()[-n:]


def text(t, item):
    return t.cli("history", item["id"])[1]


def on_share(r, *faults, prepare=lambda folder: None):
    """Starts a node whose system calls fail as strace's options say, and has it make a wallet and pay."""
    issuer = r.launch()
    t = Trader.__new__(Trader)
    t.rig, t.name, t.api, t.listen = r, "share", port(), port()
    os.mkdir(r.dir + "/share", 0o700)
    prepare(r.dir + "/share")
    t.proc = r.spawn(
        "share",
        [
            "strace",
            "-D",
            "-f",
            "-qq",
            "-o",
            "/dev/null",
            *(["-e", "trace=none"] if CONTROL else faults),
            BIN,
            "node",
            "--data-dir",
            "share",
            *NETWORK,
            "--listen",
            f"127.0.0.1:{t.listen}",
            "--api",
            f"127.0.0.1:{t.api}",
        ],
    )
    until(lambda: t.proc.poll() is not None or t.get("/v1/status")["state"] == "synced", 30)
    if t.proc.poll() is not None:
        return False, "the node does not start: " + log(r, "share")
    try:
        t.post("/v1/wallet", passphrase="")
        t.caught_up(20)
        fund(r, issuer, t)
        return r.pooled(t.send(r.miner, 100000)["txid"]), "the node made a wallet and paid"
    except RuntimeError as e:
        return False, f"{e}; {log(r, 'share')}"
