"""What a maker's live quotes may do, and what they may cost either side."""

from collections.abc import Iterator
from math import inf

from ...record import UNSURE_CODES, Call, Json
from ..case import Case, Purse, View, is_limit_order
from ..rule import Check
from ..terms import QUOTES, Term, legs, quote_of, quote_terms

# A swap may complete at the old price for this long after a change.
_OLD_PRICE_S = 15
_FAILED = ("cancelling", "cancelled", "conflicted")


def fills_have_a_recent_price(case: Case) -> Iterator[Check]:
    """A maker signs only at a price that its quote had in the 15 s before."""
    for purse in case.purses:
        quotes, judged, unsigned_at = quote_terms(purse), set(), -inf
        for view in purse.views if quotes else ():
            for item in _fills(view, quotes):
                if item["id"] not in judged:
                    judged.add(item["id"])
                    terms = _held(quotes[quote_of(item)], unsigned_at - _OLD_PRICE_S, view.call.got)
                    yield Check(any(term.allows(item) for term in terms), view.call, (item, terms))
            unsigned_at = view.call.sent


def quotes_are_not_overfilled(case: Case) -> Iterator[Check]:
    """At every block, a quote's mined fills are within its amount, and its splits its budget."""
    for purse in case.purses:
        quotes = quote_terms(purse)
        for view in purse.views if quotes else ():
            for number, terms in quotes.items():
                if mined := [item for item in view.mined() if quote_of(item) == number]:
                    filled = sum(abs(legs(item)[0]) for item in mined if item["kind"] != "send")
                    fees = sum(int(item["fee"]) for item in mined)
                    amount, budget = sum(t.amount for t in terms), sum(t.budget for t in terms)
                    is_amended = any(
                        purse.amendments(item["id"]) for item in mined if int(item["fee"])
                    )
                    holds = filled <= amount and (fees <= budget or is_amended)
                    yield Check(holds, view.call, (number, filled, amount, fees, budget))


def withdrawn_quotes_sign_nothing(case: Case) -> Iterator[Check]:
    """After the reply to a withdrawal, the quote gains no fill or split, and never comes back."""
    for purse in case.purses:
        quotes = quote_terms(purse)
        for call in purse.acknowledged():
            if call.route == f"{QUOTES}/withdraw":
                asked = purse.orders[call.key or ""][0].sent
                ended = {n for n, terms in quotes.items() if terms[0].acknowledged < asked}
            elif call.route.endswith("/withdraw"):
                ended = {quote_of(call.reply)}
            else:
                continue
            before = None
            for view in purse.views_after(call):
                items = [item for item in view.items.values() if quote_of(item) in ended]
                before = {item["id"] for item in items} if before is None else before
                new = [i for i in items if i["id"] not in before or i["state"] == "negotiating"]
                yield Check(not new, view.call, new)


def restarts_pause_quotes(case: Case) -> Iterator[Check]:
    """After a restart, a quote says that it is paused and gains no fill, until it is resumed."""
    for purse in case.purses:
        quotes, life = quote_terms(purse), case.timeline.lives[purse.wallet.host]
        resumptions = list(_resumptions(purse))
        fills_at_start: dict[float, set[int]] = {}
        for view in purse.views if quotes else ():
            started = life.last_start(view.call.sent)
            paused = {n for n, terms in quotes.items() if terms[0].acknowledged < started}
            for call in resumptions:
                if started < call.got and call.sent < view.call.got:
                    paused -= _quotes_named(call, view)
            fills = list(_fills(view, quotes))
            before = fills_at_start.setdefault(started, {item["id"] for item in fills})
            new = [i for i in fills if quote_of(i) in paused and i["id"] not in before]
            live = [
                item
                for item in view.items.values()
                if quote_of(item) in paused and item["state"] == "negotiating"
            ]
            if new or live:
                says_so = all((item.get("live") or {}).get("needs_resume") for item in live)
                yield Check(says_so and not new, view.call, (live, new))


def no_fee_is_paid_for_nothing(case: Case) -> Iterator[Check]:
    """While both sides are at work, no live swap ends in a cancellation that nobody ordered.

    The record does not say who the maker was, so every wallet with a quote must have been at work.
    """
    makers = [(purse, _quoting(purse)) for purse in case.purses if quote_terms(purse)]
    makers += [
        (purse, _resting(purse, call))
        for purse in case.purses
        for call in purse.calls
        if call.key and is_limit_order(call) and call.body["rest"].get("kind") != "standing"
    ]
    for purse in case.purses:
        for call in purse.acknowledged():
            asked = purse.orders[call.key or ""][0].sent
            hosts = [
                maker.wallet.host
                for maker, span in makers
                if span[0] < call.got and asked < span[1]
            ]
            if "fills" not in call.reply or not all(
                case.timeline.is_at_work(host, asked - _OLD_PRICE_S, call.got)
                for host in (call.host, *hosts)
            ):
                continue
            for view in list(purse.views_after(call))[-1:]:
                for fill in call.reply["fills"]:
                    item = view.items.get(fill["item"]["id"])
                    if item and fill["kind"] == "live" and not purse.amendments(item["id"]):
                        is_wasted = item["state"] in _FAILED and int(item["fee"])
                        yield Check(not is_wasted, call, (item, call.reply.get("skipped")))


def _fills(view: View, quotes: dict[int, list[Term]]) -> Iterator[Json]:
    return (
        item
        for item in view.items.values()
        if quote_of(item) in quotes and item["txid"] and item["kind"] != "send"
    )


def _resumptions(purse: Purse) -> Iterator[Call]:
    """The calls that may have resumed a quote. The repeat of an acknowledged change does not."""
    done = set()
    for call in purse.calls:
        if call.route.startswith(QUOTES) and call.route.endswith(("/resume", "/change", "/ladder")):
            if call.key not in done and (call.ok or call.code in UNSURE_CODES):
                yield call
            if call.ok and call.key:
                done.add(call.key)


def _quotes_named(call: Call, view: View) -> set[int]:
    """A route with no item's number names them all."""
    name = call.route.split("/")[-2]
    return {quote_of(item) for n, item in view.items.items() if name in ("quotes", str(n))}


def _held(terms: list[Term], since: float, until: float) -> list[Term]:
    """The terms that may have held at some moment of a span."""
    first = max((n for n, term in enumerate(terms) if term.acknowledged < since), default=0)
    return [term for term in terms[first:] if term.asked <= until]


def _quoting(purse: Purse) -> tuple[float, float]:
    """From its first quote until the first history after its last one ended."""
    began = min(terms[0].asked for terms in quote_terms(purse).values())
    posted = max(terms[0].acknowledged for terms in quote_terms(purse).values())
    live = [v for v in purse.views if any(i["state"] == "negotiating" for i in v.items.values())]
    last = max([posted, *(view.call.got for view in live)])
    return began, min((v.call.got for v in purse.views if v.call.sent > last), default=inf)


def _resting(purse: Purse, order: Call) -> tuple[float, float]:
    """From a limit order until its end, or until the history after the last that shows it open."""
    end = order.got + order.body["rest"].get("seconds", inf)
    if order.ok:
        views = list(purse.views_after(order))
        states = (view.items.get(order.reply["order"]["id"], {}).get("state") for view in views)
        for view, state in reversed(list(zip(views, states, strict=True))):
            if state in (None, "negotiating", "cancelling"):
                break
            end = min(end, view.call.got)
    return order.sent, end + _OLD_PRICE_S
