"""The history and the CSV show no label for a list that pays labelled addresses. CONTROL=1 pays with `send`."""

from rig_load import *


def case(c):
    shop, ann = traders(c, "shop ann")
    payee = {"to": ann.post("wallet/receive")["token_address"], "amount": "5"}
    shop.post("wallet/labels", address=payee["to"], label="Ann")
    item = (
        shop.post("wallet/send", **payee)
        if CONTROL
        else shop.post("wallet/send-many", payees=[payee, {"to": c.reward, "amount": "100000"}])
    )
    step(c, shop)
    row = next(line for line in shop.get("wallet/history.csv")["text"].splitlines() if item["txid"] in line)
    listed = "Ann" in shop.cli("history")[1]
    return (
        "Ann" in row and listed,
        f"the payment to Ann's address has her label in the CSV: {'Ann' in row}; in `kestrel history`: {listed}",
    )


run(case)
