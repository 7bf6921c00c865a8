"""An offer's opening is bumped, the first version is mined, and the offer sells. A deep fork mines the second version instead, while the provider's index lags.
The history rightly stays at the old fork's block, and must name the output that the offer had there. CONTROL=1 has the fork mine the first version again."""

import http.server
import threading
import urllib.error
import urllib.request
from rig_record import *


def slow_index(c, provider, withheld):
    """Restarts the provider behind a proxy at which reading the blocks in `withheld` fails."""

    class Proxy(http.server.BaseHTTPRequestHandler):
        def log_message(s, *a):
            pass

        def do_POST(s):
            body = s.rfile.read(int(s.headers["Content-Length"]))
            if b'"getblock"' in body and any(h.encode() in body for h in withheld):
                return s.send_error(503)
            try:
                reply = urllib.request.urlopen(
                    urllib.request.Request(
                        f"http://127.0.0.1:{c.miner.port}", body, {"Authorization": s.headers["Authorization"]}
                    )
                )
            except urllib.error.HTTPError as error:
                reply = error
            out = reply.read()
            s.send_response(reply.status)
            s.send_header("Content-Length", len(out))
            s.end_headers()
            s.wfile.write(out)

    server = http.server.ThreadingHTTPServer(("127.0.0.1", c.free_port()), Proxy)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    provider.kill(signal.SIGTERM)
    provider.env = provider.env | {"KESTREL_RPC_URL": f"http://127.0.0.1:{server.server_port}"}
    provider.start()


def case(c):
    c.launch()
    seller, buyer = [c.node(x).create() for x in ("seller", "buyer")]
    c.fund([seller, buyer], 10000, (1, 1))

    def raw(txid):
        must(lambda: c.pooled(txid), "a transaction")
        return c.rpc("getrawtransaction", txid)

    item = seller.post("wallet/sell", tokens="1000", price="10000000")
    sold = item["offer"]["outpoint"]
    first = raw(sold[:64])
    second = raw(seller.post(f"wallet/history/{item['id']}/bump")["offer"]["outpoint"][:64])
    opened = c.mine_only(first)
    seller.caught_up()
    buyer.caught_up()
    raw(
        must(lambda: buyer.post("market/buy", tokens="1000", limit="10000000"), "the purchase")["fills"][0]["item"][
            "txid"
        ]
    )
    old = c.mine()[0]
    must(lambda: seller.item(item["id"])["state"] == "confirmed", "the sale")
    seller.kill(signal.SIGTERM)
    c.rpc("invalidateblock", opened)
    fork = [c.mine_only(), c.mine_only(first if CONTROL else second)] + [c.mine_only() for _ in range(3)]
    must(lambda: c.providers[0].get("status")["block"]["hash"] == fork[-1], "the provider")
    slow_index(c, c.providers[0], fork)
    seller.start()
    seller.synced()
    named = set()
    for _ in range(5):
        history = seller.get("wallet/history")
        if history["block"]["hash"] == old:
            named |= {(i["state"], i["offer"]["outpoint"][:8]) for i in history["items"] if i["id"] == item["id"]}
        time.sleep(0.5)
    if not named:
        raise RuntimeError("the history did not stay at the old block")
    return named == {
        ("confirmed", sold[:8])
    }, f"at the old fork's block {sold[:8]} was sold, and the history for that block says {sorted(named)}"


run(case)
