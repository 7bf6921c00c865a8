"""Idempotency keys that go to several copies of one wallet."""

import re
from collections.abc import Iterator
from itertools import chain

from ...bitcoin import shown, unshown
from ...record import Call
from ..case import MINED, SIGNING, Case, Purse, is_limit_order, placed_items
from ..rule import Check
from ..terms import QUOTES, lot, quote_terms
from ..timeline import LAPSE_S
from ..tree import Link

# A node may answer from a chain that was the best this long ago.
NEWS_S = 20


def keys_hold_across_copies(case: Case) -> Iterator[Check]:
    """No fork mines more of an order than was asked, whichever copies have signed for its key."""
    leaves = [link for link in case.tree.links.values() if link.valid and not link.children]
    for purse in case.purses:
        for key, (first, *_) in purse.orders.items():
            if first.route in SIGNING and any(call.elsewhere for call in case.attempts[key]):
                for leaf in leaves:
                    mined = _mined(case, purse, key, leaf)
                    is_once = len(mined) <= 1
                    if first.route.startswith("/v1/market"):
                        is_once = sum(mined.values()) <= int(first.body["tokens"])
                    yield Check(is_once, case.attempts[key][-1], (leaf.height, first.body, mined))


def key_refusals_are_true(case: Case) -> Iterator[Check]:
    """An expired key's order is not mined, and a key that was used elsewhere went to two copies.

    A key is unverifiable only if it is a quote's from before a restart, if the wallet has been in
    another place, or if the refusal names a spend that other software made with the wallet's words.
    A bare key is refused for those last two causes, or before the wallet is declared the only copy.
    A declaration to an older build does not count, since it said nothing of disk images.
    Nor does one while every provider has pruned blocks that the wallet has yet to search.
    """
    for purse in case.purses:
        is_alone = purse.is_original and not any(
            other is not purse
            and other.wallet.words == purse.wallet.words
            and other.wallet.host != purse.wallet.host
            and any(call.key for call in other.calls)
            for other in case.purses
        )
        for call in purse.calls:
            if not call.key:
                continue
            if call.code == "key_expired":
                tips = case.tree.best(call.sent - NEWS_S, call.got)
                holds = not all(_mined(case, purse, call.key, tip) for tip in tips)
            elif call.code == "key_used_elsewhere":
                holds = any(attempt.elsewhere for attempt in case.attempts[call.key])
            elif call.code == "key_unverifiable":
                holds = not is_alone or _is_old_quotes(case, purse, call) or _names_burn(case, call)
            elif call.code == "bare_key":
                declarations = purse.answers("/v1/wallet/only-copy")
                since = case.upgraded(call.host)
                is_declared = any(since < c.got < call.sent for c in declarations)
                holds = not is_alone or not is_declared or _names_burn(case, call)
                holds = holds or _names_pruned_gap(case, purse, call)
            else:
                continue
            yield Check(holds, call, call.reply)


def _is_old_quotes(case: Case, purse: Purse, order: Call) -> bool:
    """Whether it is about a quote or a limit order, with the key of an earlier run's preview."""
    started = case.timeline.lives[order.host].last_start(order.got)
    previews = (c for c in purse.answers(order.route) if c.body and c.body.get("dry_run"))
    cancellations = (
        f"/v1/wallet/history/{number}/cancel"
        for view in purse.views
        for number, item in (view.items | view.orders).items()
        if item["state"] == "negotiating" or number in view.orders
    )
    posted = [f"/v1/wallet/history/{number}/cancel" for number in quote_terms(purse)]
    is_quotes = order.route.startswith(QUOTES) or order.route in chain(posted, cancellations)
    is_quotes |= is_limit_order(order)
    return is_quotes and any(c.reply.get("key") == order.key and c.sent < started for c in previews)


def _names_burn(case: Case, refusal: Call) -> bool:
    """Only the player's other software makes transactions whose outputs hold nothing."""
    named = map(unshown, re.findall("[0-9a-f]{64}", refusal.reply.get("message", "")))
    txs = (case.truth.txs.get(txid) for txid in named)
    return any(tx and not any(output.value for output in tx.outputs) for tx in txs)


def _names_pruned_gap(case: Case, purse: Purse, refusal: Call) -> bool:
    """Whether it names pruning, and each provider has lately lacked a block past every total."""
    coins = (c.reply["coin"] for c in purse.answers("/v1/wallet/balance") if c.got < refusal.sent)
    searched = max((c["block"]["height"] for c in coins if c["total"] is not None), default=0)
    return "pruned" in refusal.reply.get("message", "") and all(
        any(
            spell.touches(refusal.sent - LAPSE_S, refusal.got)
            and searched + 1 < int(spell.detail[0])
            for spell in provider.pruned
        )
        for provider in case.timeline.providers
    )


def _mined(case: Case, purse: Purse, key: str, tip: Link) -> dict[str, int]:
    """The transactions on a chain that any copy has shown for a key, and the tokens of each."""
    moves = case.held(purse, tip).moves
    named = {txid for call in case.attempts[key] if call.ok for txid in _txids(call)}
    named |= set(_later_versions(case, key))
    return {txid: abs(moves[txid].tokens) for txid in named & moves.keys()}


def _later_versions(case: Case, key: str) -> Iterator[str]:
    """What the key's items were mined as in the end. After a bump, no reply need name that."""
    for call in case.attempts[key]:
        if call.ok and call.route != "/v1/wallet/sell" and (purse := case.purse_of(call)):
            for view in purse.views[-1:]:
                items = (view.items.get(item["id"]) for item in placed_items(call))
                yield from (item["txid"] for item in items if item and item["state"] in MINED)


def _txids(call: Call) -> Iterator[str]:
    """A standing offer is carried out by the transaction that makes its lot."""
    for item in placed_items(call):
        is_offer = call.route == "/v1/wallet/sell"
        if not is_offer or item["offer"]:
            yield shown(lot(item)[0]) if is_offer else item["txid"]
