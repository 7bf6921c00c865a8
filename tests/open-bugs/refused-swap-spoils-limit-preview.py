"""After a lost race for an offer, a limit sale's preview shows four lots, and the order is refused. CONTROL=1 has no rival, so the purchase wins."""

from rig_record import *


def case(c):
    c.launch(1)
    trader, rival = [c.node(name).create() for name in ("trader", "rival")]
    c.fund([trader, rival], 10000, (1,))
    c.issuer.caught_up()
    offer = c.issuer.post("wallet/sell", tokens="100", price="1000000")["offer"]
    must(lambda: c.pooled(offer["outpoint"][:64]), "the opening")
    c.mine()
    trader.caught_up()
    rival.caught_up()
    if not CONTROL:
        must(lambda: c.pooled(rival.post("wallet/take", offer=offer["text"], fee_rate=50)["txid"]), "the rival")
    taken = trader.post("wallet/take", offer=offer["text"])
    time.sleep(2)
    if bool(trader.item(taken)["refusal"]) == CONTROL:
        raise RuntimeError("the race went the wrong way")
    body = dict(tokens="400", limit="8000000", rest={})
    status, preview = trader.call("market/sell", body | {"dry_run": True})
    if status == 409 and trader.call("market/sell", body)[0] == 409:
        return True, "the preview refuses what the order does"
    status, reply = trader.call("market/sell", body | {k: preview[k] for k in ("fee_rate", "max_fee")}, preview["key"])
    return (
        status == 200,
        f"the preview showed {preview['rest']['lots']} lots, and the order got {status} {reply.get('message', '')}",
    )


run(case)
