"""BIP329 sets no limit on a label, so one long label must not keep out a whole valid file."""

from rig_assumptions import *


def case(r):
    a = r.launch()
    labels = ["Ann", "x" * (255 if CONTROL else 256), "Bob"]
    file = "".join(
        json.dumps({"type": "addr", "ref": r.rpc("getnewaddress"), "label": label}) + "\n" for label in labels
    )
    code, said = a.cli("label", "import", write(r, "labels.jsonl", file))
    kept = {label["label"] for label in a.get("/v1/wallet/labels")["labels"]}
    return {"Ann", "Bob"} <= kept, f"{len(kept)} of 3 labels came in: {said}"


run(case)
