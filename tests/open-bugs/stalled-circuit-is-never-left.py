"""A dial that times out behind a proxy must not be repeated on the same circuit for ever."""

from rig_assumptions import *


def case(r):
    r.launch()
    tor = Socks(stalled=0 if CONTROL else 1)
    node = Node(r, "a", "--proxy", tor.address, wait=False)
    must(lambda: tor.calls, "a call to the proxy")
    start = time.time()
    synced = until(node.is_synced, 90)
    return synced, (
        f"the node is {node.get('/v1/status')['state']} after {time.time() - start:.0f} s; "
        f"{tor.calls.count(0)} of its {len(tor.calls)} calls took the first circuit, and any other would have worked"
    )


run(case)
