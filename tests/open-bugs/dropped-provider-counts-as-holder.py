"""If the history says that a provider holds an offer's ending, the offer must end while its seller is away."""

# Usage: SCRIPT PATH_TO_KESTREL. Needs litecoind. CONTROL=1: the offer is made after the change of roster.
from rig_tools import *


def case(r):
    buyer = launch(r)
    (one,) = r.providers
    seller = Node(r, "seller").with_wallet()
    fund(r, buyer, seller)
    two = Provider(r, "two")
    two.start()
    two.synced()

    def sell():
        seller.caught_up()
        offer = seller.post("/v1/wallet/sell", tokens="100", price="1000000", seconds=3600)
        r.confirm(offer, seller, buyer)
        must(lambda: seller.item(offer)["offer"]["end_held_by"] == 1, "the provider to hold the ending")
        return offer

    if not CONTROL:
        offer = sell()

    # The maintainer replaces the provider, which is then switched off.
    text = (
        open(r.dir + "/launch/network.toml")
        .read()
        .replace(one.key, two.key)
        .replace(f":{one.listen}", f":{two.listen}")
    )
    open(r.dir + "/next.toml", "w").write(text.replace('"one"', '"two"').replace("number = 1", "number = 2"))
    r.js("roster", "sign", "--network", "next.toml", "--key", "launch/maintainer.key", "--out", "roster.toml")
    r.js("roster", "publish", "roster.toml", "--data-dir", "issuer")
    must(lambda: all(it.get("/v1/providers")["roster"] == 2 for it in (seller, two)), "the roster to spread")
    time.sleep(4)
    stop(one.proc)
    if CONTROL:
        offer = sell()

    # The seller looks before shutting the laptop, as docs/wallet.md says.
    seller.caught_up()
    time.sleep(30)
    held = seller.item(offer)["offer"]
    stop(seller.proc)
    if not held["end_held_by"]:
        return True, "the history says that no provider holds the ending"
    r.rpc("setmocktime", int(time.time()) + 4000)
    r.mine(7)
    for _ in range(10):
        time.sleep(1)
        r.mine(1)
    buyer.caught_up()
    taken, refusal = attempt(lambda: buyer.post("/v1/wallet/take", offer=held["text"]))
    if refusal and not refusal.startswith("offer_unknown"):
        raise RuntimeError(refusal)
    if taken:
        r.confirm(taken, buyer)
    return (
        not taken,
        f"30 s after the change of roster the history said that {held['end_held_by']} provider holds the ending; 17 blocks after the offer's end "
        + (f"a purchase of it is {buyer.item(taken)['state']}" if taken else "it is gone"),
    )


run(case)
