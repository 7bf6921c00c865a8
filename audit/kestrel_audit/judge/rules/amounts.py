"""The amounts in a history, whether the wallet made its transactions or found them."""

from collections.abc import Iterator

from ...record import Json
from ..case import MINED, Case, Purse, View
from ..rule import Check
from ..truth import Move


def token_legs_are_right(case: Case) -> Iterator[Check]:
    """The token legs of a mined transaction are unknown, or add up to what it moved."""
    for purse, view, move, items in _mined(case):
        if all(item["tokens"] for item in items):
            signs = [(item["kind"], int(item["tokens"])) for item in items]
            fit = all(n > 0 if k == "buy" else n < 0 for k, n in signs if k in ("buy", "sell"))
            yield Check(
                _sum(items, "tokens") == move.tokens and fit,
                view.call,
                (purse.wallet.origin, move, items),
            )


def own_claims_are_true(case: Case) -> Iterator[Check]:
    """So do its claims, if the wallet signed it. An item never has both an amount and a claim."""
    for purse, view, move, items in _mined(case):
        if move.spent and any(item.get("claimed_tokens") for item in items):
            legs = [item["tokens"] or item.get("claimed_tokens") for item in items]
            is_true = None in legs or sum(map(int, legs)) == move.tokens
            has_both = any(item["tokens"] and item.get("claimed_tokens") for item in items)
            yield Check(is_true and not has_both, view.call, (purse.wallet.origin, move, items))


def coin_legs_are_right(case: Case) -> Iterator[Check]:
    """So are its coin legs and fees. An offer's fee includes that of its first transaction."""
    for purse, view, move, items in _mined(case):
        if any(item["coin"] or item["fee"] for item in items):
            yield Check(
                _has_coin(view, move, items, move.coin),
                view.call,
                (purse.wallet.origin, move, items),
            )


def kinds_are_right(case: Case) -> Iterator[Check]:
    """A receipt spent nothing of the wallet's, a payment nothing of others', and a swap both."""
    for purse, view, move, items in _mined(case):
        fits = {
            "receive": not move.spent,
            "send": bool(move.spent) and not move.is_shared,
            "buy": bool(move.spent) and move.is_shared,
            "sell": bool(move.spent) and move.is_shared,
        }
        for item in items:
            if item["kind"] in fits:
                yield Check(fits[item["kind"]], view.call, (purse.wallet.origin, move, item))


def unsold_offers_have_their_amounts(case: Case) -> Iterator[Check]:
    """An offer that is open or cancelled has its true lot and fees, or unknown ones.

    The fee of the transaction that ended it counts once: here, or in that one's own item.
    """
    for purse in case.purses:
        for view in purse.views:
            for item in view.items.values():
                offer = item["offer"]
                listing = offer and _listing(view, item)
                if not listing or item["state"] not in ("signed", "cancelled"):
                    continue
                lot = listing.lots.get(int(offer["outpoint"].partition(":")[2]), 0)
                ending = view.held.moves.get(item["txid"])
                fees = listing.fee
                if ending and not _is_charged_elsewhere(view, item, ending):
                    fees += ending.fee
                holds = _has_tokens([item], -lot) and item["fee"] in (None, str(fees))
                yield Check(holds, view.call, (purse.wallet.origin, lot, fees, item))


def _mined(case: Case) -> Iterator[tuple[Purse, View, Move, list[Json]]]:
    for purse in case.purses:
        for view in purse.views:
            for txid, items in view.by_txid().items():
                if move := view.held.moves.get(txid):
                    yield purse, view, move, items


def _sum(items: list[Json], name: str) -> int | None:
    return sum(int(item[name]) for item in items) if all(item[name] for item in items) else None


def _listing(view: View, item: Json) -> Move | None:
    return view.held.moves.get(item["offer"]["outpoint"].partition(":")[0])


def _is_charged_elsewhere(view: View, item: Json, ending: Move) -> bool:
    """A copy that knew of no offer may have given the lot's spender an item of its own.

    The rules on coin legs judge the fee of a mined item, and the caller that of an offer.
    """
    for other in view.items.values():
        if other["offer"]:
            if _listing(view, other) is ending:
                return True
        elif other["txid"] == item["txid"] and (
            other["state"] in MINED or other["fee"] == str(ending.fee)
        ):
            return True
    return False


def _has_tokens(items: list[Json], moved: int) -> bool:
    return _sum(items, "tokens") in (None, moved)


def _has_coin(view: View, move: Move, items: list[Json], moved: int) -> bool:
    """In a swap either side may have paid the fee. A fee that is null is in the coin leg."""
    listings = [_listing(view, item) for item in items if item["offer"]]
    earlier = sum(listing.fee for listing in listings if listing)
    shares = [move.fee] * bool(move.spent) + [0] * move.is_shared
    coin, fee = _sum(items, "coin"), _sum(items, "fee")
    if fee is None:
        return coin in (None, moved, moved - earlier)
    return fee - earlier in shares and coin in (None, moved + fee - earlier)
