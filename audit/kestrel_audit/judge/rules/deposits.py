"""The outputs that a shop credits to its customers."""

from collections import Counter
from collections.abc import Iterator

from ...address import script_of
from ...bitcoin import unshown
from ...record import Json
from ..case import Case, Purse, View
from ..rule import Check
from ..truth import Move


def deposits_are_true(case: Case) -> Iterator[Check]:
    """A mined item's `received` has the wallet's true outputs, and a receipt's has all of them."""
    for purse, view in _views(case):
        for item in view.mined():
            is_receipt = item["kind"] == "receive"
            if (is_receipt or item.get("received")) and (move := view.held.moves.get(item["txid"])):
                true = _outputs(case, purse, item, move)
                listed = {entry["outpoint"]: entry for entry in item["received"]}
                is_whole = not is_receipt or true.keys() <= listed.keys()
                are_true = all(at in true and _is(entry, *true[at]) for at, entry in listed.items())
                yield Check(is_whole and are_true, view.call, (true, item["received"]))


def deposits_are_listed_once(case: Case) -> Iterator[Check]:
    """No two entries of a history's mined items name one outpoint."""
    for _, view in _views(case):
        entries = (entry for item in view.mined() for entry in item.get("received", ()))
        if most := Counter(entry["outpoint"] for entry in entries).most_common(1):
            yield Check(most[0][1] == 1, view.call, most)


def _views(case: Case) -> Iterator[tuple[Purse, View]]:
    """An older build may give no `received`."""
    for purse in case.purses:
        since = case.upgraded(purse.wallet.host)
        yield from ((purse, view) for view in purse.views if view.call.sent > since)


def _outputs(case: Case, purse: Purse, item: Json, move: Move) -> dict[str, tuple[bytes, int, int]]:
    """The script, tokens and coin of each output that the transaction pays to the wallet."""
    return {
        f"{item['txid']}:{vout}": (output.script, move.lots.get(vout, 0), output.value)
        for vout, output in enumerate(case.truth.txs[unshown(item["txid"])].outputs)
        if case.truth.words_of.get(output.script) == purse.wallet.words
    }


def _is(entry: Json, script: bytes, tokens: int, coin: int) -> bool:
    is_output = script_of(entry["address"]) == script and int(entry["coin"]) == coin
    return is_output and entry["tokens"] in (None, str(tokens))
