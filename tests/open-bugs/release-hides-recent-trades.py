"""A node that starts from a release must warn of a bad price, or say that it lacks the recent swaps."""

from rig_desk import *


def case(r):
    issuer = launch(r, 1, 0)
    buyer = Trader(r, "buyer")
    fund(r, issuer, buyer, 1000, 1)
    offer = issuer.post("/v1/wallet/sell", tokens="100", price="2000000")
    r.confirm(offer, issuer, buyer)
    r.confirm(buyer.post("/v1/wallet/take", offer=offer["offer"]["text"]), issuer, buyer)
    r.mine(170)
    issuer.caught_up(150)
    if not CONTROL:
        r.js(
            "snapshot",
            "build",
            "--data-dir",
            "provider0",
            "--out",
            "launch/release.snapshot",
            "--pin-in",
            "launch/network.toml",
        )
        open(r.dir + "/signature", "w").write(
            r.cli("provider", "attest", "launch/network.toml", "--data-dir", "provider0")[2]
        )
        r.js("snapshot", "gather", "--network", "launch/network.toml", "signature")
    new = Trader(r, "new")
    fund(r, issuer, new, 1000, 1)
    warnings = lambda t: [
        w
        for w in t.post("/v1/wallet/sell", tokens="100", price="20000", dry_run=True)["warnings"]
        if "swaps" in w or "trades" in w
    ]
    must(lambda: warnings(buyer), "the older node's warning")
    warned, trades = until(lambda: warnings(new), 10), new.get("/v1/market/trades")
    return bool(warned), (
        f"the last swap is 171 blocks old; a sale at 1% of its price gets {warned or 'no warning'}, "
        f"and /v1/market/trades gives {len(trades['trades'])} trades with complete={trades['complete']}"
    )


run(case)
