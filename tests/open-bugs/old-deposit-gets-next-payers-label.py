"""When a paid address goes to the next payer, the earlier payer's deposit must not show with the new label."""

from rig_desk import *


def case(r):
    issuer = launch(r, 1, 0)
    shop = Trader(r, "shop")
    fresh = lambda name: shop.post("/v1/wallet/receive", fresh=True, only="token", label=name)["token_address"]
    anns = fresh("Ann")
    for n in range(400 if CONTROL else 499):
        fresh(f"payer {n}")
    r.confirm(issuer.send(anns, 40), shop)
    r.mine(6)
    shop.caught_up()
    shop.post("/v1/wallet/labels", address=anns, label="")
    fresh("Bob")
    item, row = history(shop)[0], must(lambda: rows(shop), "the CSV")[0]
    labels = [item["received"][0]["label"], row["label"]]
    line = shop.cli("history")[1].splitlines()[1]
    return (
        "Bob" not in labels and "Bob" not in line,
        f"Bob has paid nothing; Ann's deposit has the labels {labels} in the API and the CSV, and reads: {line}",
    )


run(case)
