"""Lists of payees, and orders that an outside signer signs."""

from base64 import b64decode
from collections.abc import Iterator

from ...address import script_of
from ...bitcoin import Reader, shown
from ...record import LABELS, Call, Json
from ..case import LIST, MINED, Case
from ..rule import Check
from ..tree import Link

# A PSBT begins with its magic, and with the key of its unsigned transaction.
_PSBT_START = b"psbt\xff\x01\x00"


def lists_pay_nobody_twice(case: Case) -> Iterator[Check]:
    """On every fork, each payee of a list has nothing or its amount."""
    leaves = [link for link in case.tree.links.values() if link.valid and not link.children]
    for call in (first for first, *_ in case.attempts.values() if first.route == LIST):
        for leaf in leaves:
            payees = call.body["payees"]
            wrong = [p for p in payees if _paid(case, leaf, p) not in (0, int(p["amount"]))]
            yield Check(not wrong, call, (leaf.height, wrong))


def lists_are_placed_whole(case: Case) -> Iterator[Check]:
    """The items of an acknowledged list have all of its payees, and the mined ones have paid."""
    for purse in case.purses:
        for call in (call for call in purse.acknowledged() if call.route == LIST):
            for view in purse.views_after(call):
                numbers = call.reply.get("batch") or [call.reply["id"]]
                items = [view.items[number] for number in numbers if number in view.items]
                named = [payee for item in items for payee in item["payees"]]
                due = (
                    payee for item in items if item["state"] in MINED for payee in item["payees"]
                )
                unpaid = [p for p in due if _paid(case, view.tip, p) != int(p["amount"])]
                yield Check(named == call.body["payees"] and not unpaid, view.call, numbers)


def acknowledged_labels_stay(case: Case) -> Iterator[Check]:
    """A wallet lists every label that it has acknowledged, across any crash."""
    for purse in case.purses:
        changes = [call for call in purse.answers(LABELS) if call.body]
        for call in (call for call in purse.answers(LABELS) if not call.body):
            listed = {entry["address"]: entry["label"] for entry in call.reply["labels"]}
            owed = {c.body["address"]: c.body["label"] for c in changes if c.got < call.sent}
            if owed:
                yield Check(owed.items() <= listed.items(), call, owed.items() - listed.items())


def signed_orders_are_those_given_out(case: Case) -> Iterator[Check]:
    """Signed PSBTs place the transaction that the node gave out, as one item however often."""
    given = {_txid(call.reply["psbts"]) for call in case.calls if call.is_unsigned}
    placed: dict[str, int] = {}
    for call in case.answers("/v1/wallet/signed"):
        txid, item = _txid(call.body["psbts"]), call.reply
        its = item["offer"]["outpoint"].partition(":")[0] if item["offer"] else item["txid"]
        is_same = placed.setdefault(txid, item["id"]) == item["id"]
        yield Check(txid in given and its == txid and is_same, call, (txid, item))


def keys_give_the_same_psbts(case: Case) -> Iterator[Check]:
    """Repeating an unsigned order with its key gives the same transaction, also after a crash."""
    firsts: dict[str, Call] = {}
    for call in case.calls:
        if call.is_unsigned and call.key:
            first = firsts.setdefault(call.key, call)
            if first is not call:
                yield Check(_txid(call.reply["psbts"]) == _txid(first.reply["psbts"]), call)


def _paid(case: Case, tip: Link, payee: Json) -> int:
    state = case.truth.states[tip]
    paid = state.tokens if payee["to"].startswith("kst") else state.coin_received
    return paid[script_of(payee["to"])]


def _txid(psbts: list[str]) -> str:
    raw = Reader(b64decode(psbts[0]).removeprefix(_PSBT_START)).script()
    return shown(Reader(raw).tx().txid)
