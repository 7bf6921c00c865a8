"""A `roster drop` that only says that it failed must not have dropped the provider from the whole network."""

# Usage: SCRIPT PATH_TO_KESTREL. Needs litecoind, and unshare for a small tmpfs. CONTROL=1: the node's disk has room.
from rig_tools import *

own_mounts()


def case(r):
    trader = launch(r, ("one", "two", "three"))
    small_disk(r)
    own = Node(r, "disk/own")
    own.synced()
    time.sleep(3)
    if not CONTROL:
        fill(r)
    code, text = own.cli("roster", "drop", "three")
    time.sleep(6)
    make_room(r)
    network = [it["name"] for it in trader.get("/v1/providers")["providers"]]
    file = [it["name"] for it in tomllib.load(open(r.dir + "/launch/network.toml", "rb"))["roster"]["providers"]]
    says_so = re.search("spread|passed|published|peers|has roster", text)
    return (
        network == file or bool(says_so),
        f"`roster drop three` exited with {code} and said {text!r}; another node now has the providers {network}, and the maintainer's file has {file}",
    )


run(case)
