"""An order's price, against the rows that its node showed both just before and just after it."""

from collections.abc import Iterator
from fractions import Fraction

from ...record import Call, Json
from ..case import Case, Purse, is_limit_order
from ..rule import Check
from ..terms import LADDER, QUOTES

_NEAR_S = 3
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
                theirs = int(row["price"]) if row["offer"] else size * _each(row)
                gift = (theirs - size * each) * (1 if side == "sell" else -1)
                yield Check(gift <= _SWAP_FEE, call, (call.body, row))


def purchases_take_the_best_lots(case: Case) -> Iterator[Check]:
    """A purchase leaves no lot in the book that has the size of one of its swaps and costs less."""
    for call, rows in _orders_between_books(case):
        if call.route == "/v1/market/buy" and not call.body.keys() & {"row", "agreed"}:
            for fill in call.reply["fills"]:
                for row in rows["asks"]:
                    if row["offer"] and not row["own"] and row["tokens"] == fill["tokens"]:
                        yield Check(_each(fill) <= _each(row) * _REACH, call, (fill, row))


def _orders_between_books(case: Case) -> Iterator[tuple[Call, dict[str, list[Json]]]]:
    """Each order that its first attempt placed, with the steady rows that it did not take."""
    for purse in case.purses:
        books = _whole_books(purse)
        for call in (first for first, *_ in purse.orders.values() if first.ok):
            before = [book for book in books if 0 < call.sent - book.got < _NEAR_S]
            after = [book for book in books if 0 < book.sent - call.got < _NEAR_S]
            if before and after and before[-1].reply["block"] == after[0].reply["block"]:
                yield call, _steady(call, before[-1].reply, after[0].reply)


def _whole_books(purse: Purse) -> list[Call]:
    books = purse.answers("/v1/market/book")
    return [book for book in books if book.reply["synced"] and book.reply.get("complete")]


def _steady(order: Call, before: Json, after: Json) -> dict[str, list[Json]]:
    taken = {fill["row"] for fill in order.reply.get("fills", ())}
    return {
        side: [row for row in before[side] if row in after[side] and row["id"] not in taken]
        for side in ("asks", "bids")
    }


def _listed(call: Call) -> list[tuple[str, int, Fraction]]:
    """The side, the tokens and the price of one token, for each listing that an order made."""
    body = call.body
    if is_limit_order(call):
        order, each = call.reply["order"]["order"], Fraction(body["limit"]) / int(body["tokens"])
        return [(order["side"], int(order["resting"]), each)] if int(order["resting"]) else []
    terms = {
        "/v1/wallet/sell": [body | {"side": "sell"}],
        QUOTES: [body],
        LADDER: body.get("quotes"),
    }
    return [(it["side"], int(it["tokens"]), _each(it)) for it in terms.get(call.route, [])]


def _each(terms: Json) -> Fraction:
    return Fraction(terms["price"]) / int(terms["tokens"])
