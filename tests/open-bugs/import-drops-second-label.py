"""A BIP329 file has one line for each of a deposit's two tags. A wallet with no labels must keep both, or not blame a label of its own."""

# Usage: SCRIPT PATH_TO_KESTREL. Exit 0: right; 1: wrong; 2: the set-up broke. CONTROL=1: both tags are on one line.
from rig_public import *


def case(r):
    shop = r.launch()
    fund(r, shop, shop)
    txid = history(shop)[0]["txid"]
    tags = ["invoice", "Order 7"]
    if labels(shop):
        raise RuntimeError("the wallet has labels")
    lines = [
        json.dumps({"type": "tx", "ref": txid, "label": tag}) + "\n" for tag in ([", ".join(tags)] if CONTROL else tags)
    ]
    said = ok(shop, "label", "import", write(r, "labels.jsonl", "".join(lines)))
    kept = " ".join(it["label"] for it in labels(shop))
    return all(
        tag in kept for tag in tags
    ) or "the wallet has another label: 1" not in said, f"a wallet with no labels kept {kept!r}, and said: {said}"


run(case)
