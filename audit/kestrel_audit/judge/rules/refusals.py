"""Refusals that cost a trader an order, and so need a cause that the record shows."""

from collections import defaultdict
from collections.abc import Iterator
from math import inf

from ...address import bytes_of
from ...bitcoin import Outpoint, Reader, unshown
from ...record import UNSURE_CODES, Call, Json
from ..case import MINED, Case, Purse, View
from ..payload import varint
from ..rule import Check
from ..terms import Listing, asked_listings, lot, rate
from .copies import NEWS_S

_KEY_MARK = "kstkey1"
# A synced node may be this many blocks behind a chain that was the best.
_LAG_BLOCKS = 2


def undecided_keys_name_a_busy_coin(case: Case) -> Iterator[Check]:
    """A key is undecided only while its coin is new, or another transaction may have taken it.

    The histories just before and after the refusal show what the wallet may have signed unseen.
    """
    spent = _first_spends(case)
    for purse in case.purses:
        for call in purse.calls:
            if call.code != "key_undecided" or not call.key:
                continue
            if not (coin := _coin_of(call.key)):
                yield Check(False, call, "the key names no coin")
            elif after := next(purse.views_after(call), None):
                before = [view for view in purse.views if view.call.got < call.sent][-1:]
                is_busy = spent[coin] <= after.call.got or any(
                    _may_hold(case, view, coin) for view in (*before, after)
                )
                yield Check(is_busy or not _is_settled(case, purse, call, coin), call, call.reply)


def crossed_listings_cross_a_row(case: Case) -> Iterator[Check]:
    """A listing is refused as crossed only if a taker could gain from it and another listing.

    The book does not show a hidden maker's quote, or the wallet's own listing before it is mined.
    """
    asked = [(call, asked_listings(call)) for call in case.calls if call.key and call.body]
    placed = [(call, new) for call, new in asked if new and (call.ok or call.code in UNSURE_CODES)]
    for purse in case.purses:
        refusals = (call for call in purse.calls if call.code == "crossed" and asked_listings(call))
        for call, *books in purse.between_books(refusals):
            new = asked_listings(call)
            others = [*new, *(row for book in books for row in _rows(book))]
            for order, listings in placed:
                is_strangers_offer = order.route == "/v1/wallet/sell" and order.host != call.host
                if order.sent < call.got and not is_strangers_offer:
                    others += listings
            holds = any(mine.crosses(other) for mine in new for other in others)
            yield Check(holds, call, (call.body, call.reply))


def _coin_of(key: str) -> Outpoint | None:
    """After its version, a preview's key has an optional txid of counted bytes, and an index."""
    if not key.startswith(_KEY_MARK):
        return None
    reader = Reader(bytes_of(key.replace(_KEY_MARK, "")))
    _, names_coin = reader.take(2)
    return (reader.script(), varint(reader)) if names_coin else None


def _first_spends(case: Case) -> dict[Outpoint, float]:
    """When a block of any fork, or the miner's mempool, first had a spend of each output."""
    sightings = [(link.at, link.raw.txs) for link in case.tree.links.values()]
    first: dict[Outpoint, float] = defaultdict(lambda: inf)
    for at, txs in (*sightings, *case.arrivals):
        for spend in (spend for tx in txs for spend in tx.inputs):
            first[spend.outpoint] = min(at, first[spend.outpoint])
    return first


def _may_hold(case: Case, view: View, coin: Outpoint) -> bool:
    """Whether an item offers the coin, or has an open transaction that spends it or is unseen."""
    for item in view.items.values():
        if item["offer"] and lot(item) == coin:
            return True
        if item["txid"] and item["state"] not in (*MINED, "conflicted", "cancelled"):
            txid = unshown(item["txid"])
            tx = case.truth.txs.get(txid) or case.pooled_txs.get(txid)
            if not tx or any(spend.outpoint == coin for spend in tx.inputs):
                return True
    return False


def _is_settled(case: Case, purse: Purse, call: Call, coin: Outpoint) -> bool:
    """Whether the wallet has the coin on every chain that its node may have followed."""
    return all(
        (own := case.held(purse, tip).coins.get(coin)) and own.height <= tip.height - _LAG_BLOCKS
        for tip in case.tree.best(call.sent - NEWS_S, call.got)
    )


def _rows(book: Json) -> list[Listing]:
    sides = {"sell": book["asks"], "buy": book["bids"]}
    return [Listing(side, int(row["tokens"]), rate(row)) for side in sides for row in sides[side]]
