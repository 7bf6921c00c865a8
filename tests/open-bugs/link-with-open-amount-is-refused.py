"""A BIP21 link whose amount is empty or zero names none, so the payer's own amount must do."""

from rig_assumptions import *


def case(r):
    r.launch()
    a = Trader(r, "a")
    fund(r, a, 1)
    queries = ["label=Tips"] if CONTROL else ["amount=&label=Tips", "amount=0&label=Tips"]
    replies = {query: a.cli("send", f"litecoin:{r.miner}?{query}", "0.1", "--dry-run") for query in queries}
    refused = [f"?{query}: {said}" for query, (code, said) in replies.items() if code]
    return not refused, "; ".join(refused) or "each link gave a preview"


run(case)
