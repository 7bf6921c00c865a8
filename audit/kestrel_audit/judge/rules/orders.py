"""Acknowledged orders, cancellations and idempotency keys."""

from collections.abc import Iterator
from math import inf

from ...address import script_of
from ...record import PASSING_CODES, UNSURE_CODES, Call, Json
from ..case import MINED, SIGNING, Case, Purse, is_limit_order, placed_items
from ..rule import Check
from ..terms import quote_of

_BEFORE_A_CANCELLATION = ("negotiating", "signed", "pending")


def acknowledged_orders_survive(case: Case) -> Iterator[Check]:
    """An item that an order's reply named is in every later history, with its kind and payee."""
    for purse in case.purses:
        for call in purse.acknowledged():
            for item in placed_items(call):
                for view in purse.views_after(call):
                    now = view.items.get(item["id"])
                    same = now is not None and all(
                        now[name] == item[name] for name in ("kind", "to")
                    )
                    yield Check(same, view.call, (item, now))


def offer_texts_survive(case: Case) -> Iterator[Check]:
    """An acknowledged offer keeps a text for as long as it is signed.

    If another copy's version of it is mined instead, only a book can give that version's text.
    """
    for purse in case.purses:
        for call in purse.acknowledged():
            if call.route == "/v1/wallet/sell":
                twins = (it for it in case.attempts.get(call.key or "", ()) if it.host != call.host)
                others = {_outpoint(it.reply) for it in twins if it.ok}
                others -= {_outpoint(call.reply), None}
                for view in purse.views_after(call):
                    now = view.items.get(call.reply["id"])
                    if now and now["state"] == "signed" and _outpoint(now) not in others:
                        yield Check(bool(now["offer"] and now["offer"]["text"]), view.call, now)


def _outpoint(item: Json) -> str | None:
    return str(item["offer"]["outpoint"]) if item.get("offer") else None


def cancellations_survive(case: Case) -> Iterator[Check]:
    """An item whose cancellation was acknowledged is never on offer or pending again."""
    for purse in case.purses:
        for call in purse.acknowledged():
            verb = call.route.rpartition("/")[2]
            barred = {"cancel": _BEFORE_A_CANCELLATION, "withdraw": ("negotiating",)}.get(verb)
            for view in purse.views_after(call) if barred else ():
                for item in placed_items(call):
                    if barred and (now := view.items.get(item["id"])):
                        yield Check(now["state"] not in barred, view.call, (item, now))


def backups_revive_no_quotes(case: Case) -> Iterator[Check]:
    """A wallet that comes back from a backup has no live quote but those posted since."""
    for purse in case.purses:
        posted = {number for call in purse.acknowledged() for number in _ids(call)}
        for view in purse.views if purse.wallet.origin == "backup" else ():
            live = [item for item in view.items.values() if item["state"] == "negotiating"]
            origins = {item.get("part_of") or quote_of(item) for item in live}
            yield Check(origins <= posted | _limit_orders(purse), view.call, live)


def restores_sign_nothing_early(case: Case) -> Iterator[Check]:
    """Once a restored wallet has signed, it never says that its search is still under way.

    It may search anew to close a gap that pruning has left, and then signs nothing meanwhile.
    """
    for purse in case.purses:
        signed = [call for call in purse.acknowledged() if call.route in SIGNING]
        if not signed or purse.wallet.origin not in ("words", "backup"):
            continue
        is_pruned, searching_since = False, inf
        for call in purse.answers("/v1/wallet"):
            if call.reply["rescanning_from"] is None:
                is_pruned, searching_since = "pruned" in str(call.reply["gaps"]), inf
            else:
                searching_since = min(searching_since, call.got)
            if earlier := [order for order in signed if order.got < call.sent]:
                is_idle = all(purse.orders[o.key or ""][0].sent < searching_since for o in earlier)
                holds = call.reply["rescanning_from"] is None or (is_pruned and is_idle)
                yield Check(holds, call, call.reply)


def keys_give_the_same_items(case: Case) -> Iterator[Check]:
    """Repeating an acknowledged order with its key names the same items, or asks for patience.

    It may also name the versions that another copy has signed for that key.
    """
    for purse in case.purses:
        for first in purse.acknowledged():
            for call in purse.orders[first.key or ""]:
                if call is first or call.got < first.got or call.body != first.body:
                    continue
                if call.ok:
                    theirs, own = case.signed_elsewhere(call), _ids(first)
                    items = placed_items(call)
                    ids = sorted(
                        i["id"] for i in items if i["id"] in own or i["txid"] not in theirs
                    )
                    yield Check(ids == own, call, (first.reply, call.reply))
                elif call.code not in (*UNSURE_CODES, *PASSING_CODES):
                    yield Check(False, call, (first.reply, call.reply))


def payments_are_made_once(case: Case) -> Iterator[Check]:
    """On every fork a payee has nothing or the amount, and nothing if every copy refused."""
    for purse in case.purses:
        for key, attempts in purse.orders.items():
            payments = [call for call in attempts if call.route == "/v1/wallet/send"]
            for to in {call.body["to"] for call in payments}:
                script = script_of(to)
                if script in case.truth.words_of:
                    continue
                calls = [call for call in payments if call.body["to"] == to]
                # `storage` says nothing of an earlier attempt, and refuses its own for certain.
                is_refused = all(c.code == "storage" for c in calls)
                standing = [c for c in calls if c.ok] or [
                    c for c in calls[-1:] if c.code in UNSURE_CODES and not is_refused
                ]
                elsewhere = (c for c in case.attempts[key] if c.elsewhere and c.body["to"] == to)
                standing += [
                    c for c in elsewhere if c.ok or (c.code in UNSURE_CODES and c.code != "storage")
                ]
                allowed = {0, *(int(call.body["amount"]) for call in standing[:1])}
                paid = {
                    (state.tokens if to.startswith("kst") else state.coin_received)[script]
                    for state in case.truth.states.values()
                }
                yield Check(paid <= allowed, calls[-1], (calls[-1].body, paid))


def mined_payments_arrived(case: Case) -> Iterator[Check]:
    """The payee of an order has the amount if its item is mined, and nothing if it is cancelled."""
    for purse in case.purses:
        for call in purse.acknowledged():
            if call.route != "/v1/wallet/send" or script_of(call.body["to"]) in case.truth.words_of:
                continue
            to = call.body["to"]
            for view in purse.views_after(call):
                item, state = view.items.get(call.reply["id"]), case.truth.states[view.tip]
                if item and item["state"] in (*MINED, "cancelled", "conflicted"):
                    paid = (state.tokens if to.startswith("kst") else state.coin_received)[
                        script_of(to)
                    ]
                    due = int(call.body["amount"]) * (item["state"] in MINED)
                    yield Check(paid == due, view.call, (paid, item))


def nothing_is_done_unasked(case: Case) -> Iterator[Check]:
    """Every payment and standing offer of an unrestored wallet is an acknowledged order."""
    for purse in case.purses:
        ordered = {number for call in purse.acknowledged() for number in _ids(call)}
        ordered |= _limit_orders(purse)
        for view in purse.views[-1:] if purse.is_original else ():
            for item in view.items.values():
                if item["to"] or item["offer"]:
                    yield Check((item.get("part_of") or item["id"]) in ordered, view.call, item)


def _limit_orders(purse: Purse) -> set[int]:
    return {call.reply["order"]["id"] for call in purse.acknowledged() if is_limit_order(call)}


def _ids(call: Call) -> list[int]:
    return sorted(item["id"] for item in placed_items(call))
