#!/usr/bin/env python3
"""The settings file of a switched-off entry is gone. `autostart on` must refuse, or give an entry that starts the node."""

# Usage: SCRIPT PATH_TO_KESTREL. CONTROL=1: the file stays.
from rig_tools import *
import shlex


def case(r):
    launch(r)
    b = Background(r, "bg")
    b.synced()
    b.cli("stop")
    entry = r.dir + "/.config/autostart/kestrel.desktop"
    open(r.dir + "/my.toml", "w").write(f'api = "127.0.0.1:{b.api}"\n')
    b.cli("autostart", "on", env={"KESTREL_CONFIG": "my.toml"})
    open(entry, "a").write("Hidden=true\n")
    if not CONTROL:
        os.remove(r.dir + "/my.toml")
    said = b.cli("autostart", "on")
    if said[0]:
        return True, said[1]
    login = command(r, *shlex.split(next(it for it in open(entry) if it.startswith("Exec="))[5:]))
    return login[0] == 0, f"`autostart on` said {said}; the login gave {login}"


run(case)
