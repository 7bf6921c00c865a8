"""Promise 5, and the rest of a wallet's history."""

from collections.abc import Iterator

from ...bitcoin import unshown
from ...record import Json
from ..case import FINAL_DEPTH, MINED, Case, Purse, View
from ..rule import Check

_UNDER_WAY = ("pending", "reorged", "cancelling", "confirmed")


def _has_right_finality(case: Case, view: View, item: Json) -> bool:
    """Earlier releases name no certified block, and go by depth."""
    certified = view.call.reply.get("certified", view.call.reply["block"])
    top = min(certified["height"], view.tip.height) if certified else 0
    is_final = item["state"] == "final"
    if is_final == (item["block"]["height"] + FINAL_DEPTH <= top):
        return True
    # Items keep their states on a replaced chain, and after an upgrade until a certificate comes.
    is_inherited = certified is None and case.upgraded(view.call.host) > 0
    is_replaced = view.call.reply["incomplete_from"] is not None and not all(
        tip.holds(view.tip) for tip in case.tree.best(view.call.sent, view.call.got)
    )
    is_valid = (link := case.tree.find(item["block"])) is not None and link.valid
    is_kept = is_inherited or (is_replaced and is_valid)
    return is_kept and is_final == (item["depth"] >= FINAL_DEPTH)


def mined_items_are_in_their_blocks(case: Case) -> Iterator[Check]:
    """A mined item has its true block and depth on the reply's chain.

    It is final from 6 blocks below the reply's certified one.
    """
    for _, view in _views(case):
        for item in view.items.values():
            if item["state"] in MINED or item["block"]:
                move = view.held.moves.get(item["txid"])
                depth = move and view.tip.height - move.block.height
                yield Check(
                    move is not None
                    and case.tree.find(item["block"]) is move.block
                    and item["depth"] == depth
                    and (item["state"] not in MINED or _has_right_finality(case, view, item)),
                    view.call,
                    (depth, item),
                )


def final_transfers_are_listed(case: Case) -> Iterator[Check]:
    """A history lists every payment and swap of tokens that is final at its block.

    A restored wallet owes those that its finished search had reached, unless it began too late.
    Nor does it owe those from pruned blocks, if it says so.
    Unlike the manual, this makes no allowance for `incomplete_from`, so that a run shows when that
    limit bites.
    """
    for purse, view in _views(case):
        listed = view.by_txid()
        reach = min(view.tip.height - FINAL_DEPTH, _searched_height(case, purse, view))
        heights = range(_pruned_below(case, purse, view), reach + 1)
        owed = [t for t, m in view.held.moves.items() if m.tokens and m.block.height in heights]
        if owed and not purse.is_late:
            missing = [txid for txid in owed if txid not in listed]
            admitted = view.call.reply.get("incomplete_from")
            facts = (purse.wallet.origin, view.tip.height, admitted, missing)
            yield Check(not missing, view.call, facts)


def final_items_stay(case: Case) -> Iterator[Check]:
    """A swap that is 6 deep stays, across any restart or rebuild, until its block is replaced."""
    for purse in case.purses:
        finals: dict[str, Json] = {}
        for view in purse.views:
            listed = {item["txid"] for item in view.mined()}
            tips = case.tree.best(view.call.sent - 300, view.call.got)
            lost = [
                item
                for txid, item in finals.items()
                if txid not in listed
                and (link := case.tree.find(item["block"]))
                and all(tip.holds(link) or tip.at < link.at for tip in tips)
            ]
            if finals:
                yield Check(not lost, view.call, (purse.wallet.origin, view.tip.height, lost))
            finals |= {
                item["txid"]: item
                for item in view.mined()
                if item["depth"] >= FINAL_DEPTH and item["kind"] in ("buy", "sell")
            }


def failed_items_moved_nothing(case: Case) -> Iterator[Check]:
    """The transaction of a conflicted item is not mined, and a cancellation moves no tokens.

    A payment from an offer's lot also cancels the offer. That payment must have its own item.
    """
    for _, view in _views(case):
        mined = view.by_txid()
        for item in view.items.values():
            move = view.held.moves.get(item["txid"])
            if item["state"] == "conflicted":
                yield Check(not move or item["txid"] in mined, view.call, item)
            elif item["state"] == "cancelled" and move:
                yield Check(not move.tokens or _is_paid_from(case, view, item), view.call, item)


def _is_paid_from(case: Case, view: View, item: Json) -> bool:
    """The item's transaction spent its lot, and is listed as a payment of that or unknown size."""
    if not item["offer"]:
        return False
    txid, vout = item["offer"]["outpoint"].split(":")
    spent = [spend.outpoint for spend in case.truth.txs[unshown(item["txid"])].inputs]
    moved = view.held.moves[item["txid"]].tokens
    listed = [(other["kind"], other["tokens"]) for other in view.by_txid().get(item["txid"], [])]
    return (
        (unshown(txid), int(vout)) in spent
        and moved < 0
        and listed in ([("send", str(moved))], [("send", None)])
    )


def open_offers_are_in_the_ledger(case: Case) -> Iterator[Check]:
    """An offer is open only if its entry is in the ledger, and a signed one is then open."""
    for purse, view in _views(case):
        for item in view.items.values():
            if offer := item["offer"]:
                txid, vout = offer["outpoint"].split(":")
                is_there = (unshown(txid), int(vout)) in view.held.entries
                is_due = is_there and item["state"] == "signed" and purse.is_original
                yield Check(is_there if offer["open"] else not is_due, view.call, (is_there, item))


def histories_add_up(case: Case) -> Iterator[Check]:
    """At the end, the mined legs less all fees are what the wallet holds, restored or not.

    A restored wallet may leave a token leg unknown if it says that it has gaps.
    """
    for purse, view in _last_views(case):
        has_gaps = any(call.reply["gaps"] for call in purse.readings[-1:])
        tokens = sum(
            view.held.moves[txid].tokens
            if has_gaps and not purse.is_original and not all(item["tokens"] for item in items)
            else sum(int(item["tokens"] or 0) for item in items)
            for txid, items in view.by_txid().items()
            if txid in view.held.moves
        )
        coin = sum(int(item["coin"] or 0) for item in view.mined())
        fees = sum(int(item["fee"] or 0) for item in view.items.values())
        found, true = (tokens, coin - fees), (view.held.tokens, view.held.coin)
        yield Check(found == true, view.call, (purse.wallet.origin, found, true))


def histories_end_complete(case: Case) -> Iterator[Check]:
    """At the end, no history says that it may lack items."""
    for _, view in _last_views(case):
        admitted = view.call.reply.get("incomplete_from")
        yield Check(admitted is None, view.call, admitted)


def nothing_is_left_under_way(case: Case) -> Iterator[Check]:
    """At the end, whatever was sent is final, has failed, or is marked as refused."""
    for _, view in _last_views(case):
        for item in view.items.values():
            yield Check(item["state"] not in _UNDER_WAY or bool(item["rejected"]), view.call, item)


def _views(case: Case) -> Iterator[tuple[Purse, View]]:
    return ((purse, view) for purse in case.purses for view in purse.views)


def _last_views(case: Case) -> Iterator[tuple[Purse, View]]:
    return ((purse, view) for purse, view in _views(case) if view.call.sent >= case.settled)


def _pruned_below(case: Case, purse: Purse, view: View) -> int:
    if purse.is_original or "pruned" not in str(view.call.reply.get("incomplete")):
        return 0
    span = (purse.wallet.at, view.call.got)
    return min(
        max((int(spell.detail[0]) for spell in provider.pruned if spell.touches(*span)), default=0)
        for provider in case.timeline.providers
    )


def _searched_height(case: Case, purse: Purse, view: View) -> int:
    if purse.is_original:
        return view.tip.height
    earlier = [call for call in purse.readings if call.got < view.call.sent]
    if not earlier or not case.timeline.is_served(
        purse.wallet.host, purse.wallet.at, view.call.got
    ):
        return view.tip.height if view.call.sent >= case.settled else 0
    info = earlier[-1].reply
    link = case.tree.find(info["block"])
    if not link or info["rescanning_from"] is not None:
        return 0
    return min(int(info["scanned"]), link.fork_height(view.tip))
