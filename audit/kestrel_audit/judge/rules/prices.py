"""An order's price, against the rows that its node showed both just before and just after it."""

from collections.abc import Iterator
from fractions import Fraction

from ...record import Call, Json
from ..case import Case, is_limit_order
from ..rule import Check
from ..terms import Listing, asked_listings, rate

# More than one swap's fee at any estimate that the runs' full nodes give.
_SWAP_FEE = 10_000
# In a crowd, a purchase may pay this much more than the best price.
_REACH = Fraction(102, 100)


def listings_do_not_cross_the_book(case: Case) -> Iterator[Check]:
    """Unless that is allowed, no new listing gives a row of the book more than one swap's fee."""
    for call, rows in _orders_between_books(case):
        if call.body.get("rest", call.body).get("allow_crossing"):
            continue
        for side, tokens, each in _listed(call):
            for row in rows["bids" if side == "sell" else "asks"]:
                size = min(tokens, int(row["tokens"]))
                theirs = int(row["price"]) if row["offer"] else size * rate(row)
                gift = (theirs - size * each) * (1 if side == "sell" else -1)
                yield Check(gift <= _SWAP_FEE, call, (call.body, row))


def purchases_take_the_best_lots(case: Case) -> Iterator[Check]:
    """A purchase leaves no lot in the book that has the size of one of its swaps and costs less."""
    for call, rows in _orders_between_books(case):
        if call.route == "/v1/market/buy" and not call.body.keys() & {"row", "agreed"}:
            for fill in call.reply["fills"]:
                for row in rows["asks"]:
                    if row["offer"] and not row["own"] and row["tokens"] == fill["tokens"]:
                        yield Check(rate(fill) <= rate(row) * _REACH, call, (fill, row))


def _orders_between_books(case: Case) -> Iterator[tuple[Call, dict[str, list[Json]]]]:
    """Each order that its first attempt placed, with the steady rows that it did not take."""
    for purse in case.purses:
        placed = (first for first, *_ in purse.orders.values() if first.ok)
        for call, before, after in purse.between_books(placed):
            yield call, _steady(call, before, after)


def _steady(order: Call, before: Json, after: Json) -> dict[str, list[Json]]:
    taken = {fill["row"] for fill in order.reply.get("fills", ())}
    return {
        side: [row for row in before[side] if row in after[side] and row["id"] not in taken]
        for side in ("asks", "bids")
    }


def _listed(call: Call) -> list[Listing]:
    """The listings that an order made."""
    asked = asked_listings(call)
    if is_limit_order(call):
        resting = int(call.reply["order"]["order"]["resting"])
        return [it._replace(tokens=resting) for it in asked if resting]
    return asked
