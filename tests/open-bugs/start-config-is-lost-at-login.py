"""`autostart on` beside a node begun with `kestrel start --config FILE` must keep that file's proxy, or speak of it."""

# Usage: SCRIPT PATH_TO_KESTREL. CONTROL=1: KESTREL_CONFIG names the file, in place of the flag.
import shlex
from rig_assumptions import *


def case(r):
    r.launch().proc.kill()
    tor = Socks()
    os.mkdir(r.dir + "/a")
    desktop = {k: v for k, v in r.env.items() if not k.startswith(("KESTREL_", "XDG_"))}
    r.env = dict(desktop, **({"KESTREL_CONFIG": "tor.toml"} if CONTROL else {}))
    write(r, "tor.toml", f'proxy = "{tor.address}"\n')
    kestrel = lambda *args: r.js(*args, "--data-dir", "a")
    try:
        kestrel("start", "--network", "launch/network.toml", *([] if CONTROL else ["--config", "tor.toml"]))
        must(lambda: kestrel("status")["state"] == "synced" and tor.calls, "a sync through the proxy")
        code, said, _ = r.cli("autostart", "on", "--data-dir", "a")
        kestrel("stop")
        tor.calls.clear()
        if "proxy" in said.lower() and not CONTROL:
            return True, "autostart spoke of the proxy: " + said
        entry = open(r.dir + "/.config/autostart/kestrel.desktop").read()
        subprocess.run(
            shlex.split(re.search("^Exec=(.*)", entry, re.M)[1]),
            env=desktop,
            cwd=r.dir,
            check=True,
            capture_output=True,
        )
        must(lambda: kestrel("status")["state"] == "synced", "a sync after the login")
        return bool(
            tor.calls
        ), f"after the login the node synced with {len(tor.calls)} calls through the proxy; autostart had said: {said}"
    finally:
        r.cli("stop", "--data-dir", "a")


run(case)
