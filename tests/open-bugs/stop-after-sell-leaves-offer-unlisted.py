"""`kestrel sell --minutes 10 && kestrel stop` leaves an offer that no provider lists or ends. It is a race, so six sellers try. CONTROL=1 waits 3 s between the commands."""

from rig_load import *


def case(c):
    buyer, *sellers = traders(c, "buyer s1 s2 s3 s4 s5 s6", providers=2)
    offers = []
    for seller in sellers:
        rc, text, out = seller.cli("sell", 100, "--for", "0.01", "--minutes", 10, "--yes", "--json")
        if CONTROL:
            time.sleep(3)
        stopped = seller.cli("stop")
        if rc or stopped[0]:
            raise RuntimeError(text + stopped[1])
        offers.append(json.loads(out)["offer"])
    offers = [offer for offer in offers if c.pooled(offer["outpoint"][:64], 3)]
    if not offers:
        raise RuntimeError("no opening was sent")
    step(c, buyer)
    until(lambda: len(buyer.get("market/book")["asks"]) == len(offers), 10)
    listed = len(buyer.get("market/book")["asks"])
    c.rpc("setmocktime", offers[-1]["ends"] + 300)
    for _ in range(15):
        c.mine()
        time.sleep(0.5)
    step(c, buyer)
    replies = [buyer.call("wallet/take", {"offer": offer["text"]}) for offer in offers]
    step(c, buyer)
    taken = sum(status == 200 and buyer.item(v)["state"] == "confirmed" for status, v in replies)
    return (
        listed == len(offers) and not taken,
        f"of {len(offers)} mined offers, {listed} were in the book; 16 blocks after their end, {taken} were taken by their texts",
    )


run(case)
