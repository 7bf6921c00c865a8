"""The terms of items, and those that a wallet has given its live quotes."""

from collections import defaultdict
from fractions import Fraction
from math import inf
from typing import NamedTuple

from ..bitcoin import Outpoint, unshown
from ..record import UNSURE_CODES, Call, Json
from .case import Purse, is_limit_order

QUOTES = "/v1/market/quotes"
LADDER = f"{QUOTES}/ladder"


class Term(NamedTuple):
    """A quote as it was posted or changed."""

    side: str
    per: int
    price: int
    # What it adds to all that the quote may trade, and may spend on splits.
    amount: int
    budget: int
    # It held from no earlier than `asked`, and replaced older terms no later than `acknowledged`.
    asked: float
    acknowledged: float

    def allows(self, item: Json) -> bool:
        return is_fair(item, self.side, self.per, self.price)


class Listing(NamedTuple):
    side: str
    tokens: int
    # The price of one token.
    each: Fraction

    def crosses(self, other: "Listing") -> bool:
        is_better = self.each < other.each if self.side == "sell" else self.each > other.each
        return self.side != other.side and is_better


def asked_listings(call: Call) -> list[Listing]:
    """The new listings that an order asks for. A limit order may list all of its tokens."""
    body = call.body
    if is_limit_order(call):
        terms = [body | {"side": call.route.rpartition("/")[2], "price": body["limit"]}]
    elif call.route == "/v1/wallet/sell":
        terms = [body | {"side": "sell"}]
    elif call.route in (QUOTES, LADDER):
        terms = body.get("quotes", [body])
    else:
        terms = []
    return [Listing(it["side"], int(it["tokens"]), rate(it)) for it in terms]


def rate(terms: Json) -> Fraction:
    return Fraction(terms["price"]) / int(terms["tokens"])


def quote_terms(purse: Purse) -> dict[int, list[Term]]:
    """By each quote's first item, in order. A change whose outcome is unknown is among them."""
    found: dict[int, list[Term]] = defaultdict(list)
    rungs: list[int] = []
    for attempts in sorted(purse.orders.values(), key=lambda attempts: attempts[0].sent):
        first, done = attempts[0], next((call for call in attempts if call.ok), None)
        body, times = first.body, (first.sent, done.got if done else inf)
        if first.route == QUOTES and done:
            # A wallet that was rescanned may only be repeating the key of an older quote.
            if done.reply["id"] in purse.listed_before(done):
                times = (-inf, done.got)
            tokens, price = int(body["tokens"]), int(body["price"])
            budget = int(body.get("fee_budget", price // 20))
            found[done.reply["id"]].append(
                Term(body["side"], tokens, price, tokens, budget, *times)
            )
        elif first.route == LADDER and (done or attempts[-1].code in UNSURE_CODES):
            # The players' ladders keep their shape, and name their quotes in the reply's order.
            rungs = [quote_of(item) for item in done.reply["items"]] if done else rungs
            budget = sum(int(rung["price"]) for rung in body["quotes"]) // 20
            for number, rung in zip(rungs, body["quotes"], strict=False):
                tokens, price = int(rung["tokens"]), int(rung["price"])
                more = (tokens, 0 if found[number] else budget)
                found[number].append(Term(rung["side"], tokens, price, *more, *times))
        elif first.route.endswith("/change") and (done or attempts[-1].code in UNSURE_CODES):
            terms = found[int(first.route.split("/")[-2])]
            rate = (int(body.get("per") or body["tokens"]), int(body["price"]))
            more = (int(body.get("tokens", 0)), int(body.get("fee_budget", 0)))
            terms.append(Term(terms[0].side, *rate, *more, *times))
    return found


def quote_of(item: Json) -> int:
    """The first item of the quote that it fills, splits or carries on, or else its own number."""
    return int(item.get("quote") or item["id"])


def legs(item: Json) -> tuple[int, int]:
    return int(item["tokens"]), int(item["coin"])


def is_fair(item: Json, side: str, tokens: int, price: int) -> bool:
    got, paid = legs(item)
    return item["kind"] == side and got * price + paid * tokens >= 0


def lot(item: Json) -> Outpoint:
    return outpoint_of(item["offer"]["outpoint"])


def outpoint_of(text: str) -> Outpoint:
    txid, vout = text.split(":")
    return unshown(txid), int(vout)
