"""Three honest providers. One restarts while a seller lists an offer for a minute; the other two take its ending, and the seller goes off.
After the end the offer must be out of the book, and no market order may buy it. CONTROL=1: all three are up when it is listed."""

from rig_outside import *


def case(r):
    r.flags = ["-rpcserialversion=1", "-mempoolreplacement=1", "-datacarriersize=2000", "-vbparams=mweb:-2:0"]
    r.full_node(*r.flags)
    r.mine(432)
    r.rpc("sendtoaddress", r.js("token", "issue", "--chain", "litecoin-regtest", "--supply", 1000000)["address"], 1)
    r.mine(1)
    r.js("token", "issue")
    r.mine(101)
    r.js("token", "issue")
    ports = [port() for _ in range(3)]
    roster = []
    for n, at in enumerate(ports):
        roster += ["--provider", f"p{n},{r.js('provider', 'init', '--data-dir', f'p{n}')['key']},127.0.0.1:{at}"]
    r.js("network", "new", "--name", "Test", *roster, "--private-addresses")
    up = lambda n: r.spawn(
        f"p{n}",
        [
            BIN,
            "provider",
            "run",
            "--data-dir",
            f"p{n}",
            *NETWORK,
            "--listen",
            f"127.0.0.1:{ports[n]}",
            "--api",
            f"127.0.0.1:{port()}",
        ],
    )
    providers = [up(n) for n in range(3)]
    buyer = Trader(r, "issuer", open(r.dir + "/launch/issuer.words").read())
    seller = Trader(r, "seller")
    fund(r, buyer, seller, (1,), (1000,))
    fund(r, buyer, buyer)
    must(
        lambda: r.rpc("getblockchaininfo")["mediantime"] < time.time() + 45,
        "the clock to near the quickly mined chain",
        200,
    )
    if not CONTROL:
        providers[2].terminate()
        providers[2].wait()
    item = seller.post("/v1/wallet/sell", tokens="100", price="1000000", seconds=60)
    end = time.time() + 60
    must(lambda: r.rpc("getrawmempool"), "the opening")
    r.mine(1)
    must(lambda: book(buyer)["asks"], "the book")
    time.sleep(3)
    say(text(seller, item))
    stop(seller)
    if not CONTROL:
        up(2)
    time.sleep(20)
    r.mine(1)
    time.sleep(end + 8 - time.time())
    late = Bare(r, "late")
    time.sleep(2)
    listed = [len(book(it)["asks"]) for it in (buyer, late)]
    try:
        bought = buyer.post("/v1/market/buy", tokens="100", limit="1000000")["tokens"]
    except RuntimeError as refusal:
        if "no_match" not in str(refusal):
            raise
        bought = "0"
    after = int(time.time() - end)
    time.sleep(1)
    r.mine(1)
    restart(seller)
    return (
        bought == "0" and listed == [0, 0],
        f"{after} s after the end, the books of a running and a new node have {listed} asks, and a market order buys {bought} KST; the seller's offer reads {seller.item(item)['state']}",
    )


run(case)
