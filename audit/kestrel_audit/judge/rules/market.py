"""The terms of swaps, the book and the list of trades."""

from collections.abc import Iterator
from itertools import pairwise

from ...bitcoin import Tx, shown, unshown
from ...record import Call, Json
from ..case import MINED, Case, is_limit_order, placed_items
from ..rule import Check
from ..terms import is_fair, legs, lot, quote_terms

_MOST_FILLS = 8
_MOST_QUOTES = 64
_DUST = 330
_SEQUENCES_WITH_A_RESERVE = range(0xFFFFFFFD - 2**29, 0xFFFFFFFD)
_LISTING_S = 30
_ORDERS = ("/v1/market/buy", "/v1/market/sell")


def fills_keep_to_the_limit(case: Case) -> Iterator[Check]:
    """An order or its preview trades no more than was asked, each part within the limit."""
    for call in _market_orders(case):
        side, tokens = call.route.rpartition("/")[2], int(call.body["tokens"])
        # Only another copy's swap can have an unknown leg, or an unknown fee within its coin leg.
        fair = all(
            call.elsewhere or item["txid"] in case.signed_elsewhere(call)
            if None in (item["tokens"], _price(item))
            else is_fair(item, side, tokens, int(call.body["limit"]))
            for item in _fills(call)
        )
        yield Check(fair and int(call.reply["tokens"]) <= tokens, call, (call.body, call.reply))


def fills_add_up(case: Case) -> Iterator[Check]:
    """An order or its preview has at most 8 swaps, and the sums of those that have not failed.

    A sum is unknown if one of its parts is. A limit order may go on with more swaps.
    Some copy has checked and signed each swap, so a restored one counts its claim, if that is true.
    """
    for call in _market_orders(case):
        items = _fills(call)
        moved = [item for item in items if item["state"] not in ("cancelled", "conflicted")]
        sides = [_size(case, call, item) for item in moved], [_price(item) for item in moved]
        sums = [None if None in side else str(sum(abs(int(leg)) for leg in side)) for side in sides]
        if any(item.get("fee", "0") is None for item in moved):
            # An item's coin includes a fee that is unknown, so its price is unknown too.
            sums[1] = None
        stated = [call.reply["tokens"], call.reply["price"]]
        is_short = len(items) <= _MOST_FILLS or is_limit_order(call)
        yield Check(is_short and stated == sums, call, call.reply)


def quotes_are_few(case: Case) -> Iterator[Check]:
    """A wallet has at most 64 live quotes open."""
    for purse in case.purses:
        for view in purse.views:
            live = sum(item["state"] == "negotiating" for item in view.items.values())
            yield Check(live <= _MOST_QUOTES, view.call, live)


def swaps_are_mined_as_agreed(case: Case) -> Iterator[Check]:
    """A mined sale or purchase has the legs that its acknowledgement, and its offer, gave."""
    offers = _offers(case)
    for purse in case.purses:
        for call in purse.acknowledged():
            if call.route == "/v1/wallet/sell":
                agreed = {call.reply["id"]: (-int(call.body["tokens"]), int(call.body["price"]))}
            elif call.route == "/v1/wallet/take" and (offer := offers.get(call.body["offer"])):
                agreed = {call.reply["id"]: (-int(offer["tokens"]), -int(offer["coin"]))}
            elif "fills" in call.reply:
                agreed = {item["id"]: legs(item) for item in placed_items(call)}
            else:
                continue
            for view in list(purse.views_after(call))[-1:]:
                for number, due in agreed.items():
                    if (item := view.items.get(number)) and item["state"] in MINED:
                        yield Check(legs(item) == due, view.call, (due, item))


def other_swaps_fill_quotes(case: Case) -> Iterator[Check]:
    """An unrestored wallet's other swaps keep to its quotes' rates, and to their sum."""
    for purse in case.purses:
        orders = list(purse.acknowledged())
        quotes = [term for terms in quote_terms(purse).values() for term in terms]
        taking = ("/v1/wallet/sell", "/v1/wallet/take", "/v1/market/buy", "/v1/market/sell")
        ordered = {item["id"] for c in orders if c.route in taking for item in placed_items(c)}
        for view in purse.views[-1:] if purse.is_original else ():
            for side in ("buy", "sell"):
                terms = [term for term in quotes if term.side == side]
                fills = [
                    i
                    for i in view.mined()
                    if i["kind"] == side and i["id"] not in ordered and not i.get("part_of")
                ]
                for item in fills:
                    yield Check(any(term.allows(item) for term in terms), view.call, item)
                if fills:
                    filled = sum(abs(legs(item)[0]) for item in fills)
                    yield Check(
                        filled <= sum(term.amount for term in terms), view.call, (side, filled)
                    )


def listed_offers_are_backed(case: Case) -> Iterator[Check]:
    """A standing offer in a synced book has its seller's terms, and its tokens in the ledger."""
    offers = _offers(case)
    for call in case.answers("/v1/market/book"):
        link = case.tree.find(call.reply["block"])
        for row in call.reply["asks"]:
            if link and call.reply["synced"] and (item := offers.get(row["offer"])):
                txid, vout = item["offer"]["outpoint"].split(":")
                wallets = case.truth.states[link].wallets.values()
                entries = [wallet.entries.get((unshown(txid), int(vout))) for wallet in wallets]
                backed = any(entry and entry.amount == int(row["tokens"]) for entry in entries)
                yield Check(
                    backed and legs(item) == (-int(row["tokens"]), int(row["price"])), call, row
                )


def own_offers_are_known(case: Case) -> Iterator[Check]:
    """The book calls a standing offer `own` exactly if the wallet's words made it."""
    makers = {
        call.reply["offer"]["text"]: purse.wallet.words
        for purse in case.purses
        for call in purse.acknowledged()
        if call.reply.get("offer")
    }
    for purse in case.purses:
        for call in purse.answers("/v1/market/book"):
            for row in call.reply["asks"] if call.reply["synced"] else ():
                if row["offer"] and row["offer"] in makers:
                    is_own = makers[row["offer"]] == purse.wallet.words
                    yield Check(row["own"] == is_own, call, (purse.wallet.origin, row))


def books_list_the_best_first(case: Case) -> Iterator[Check]:
    """Asks rise in price and bids fall, but for the rounding of a row's price to a base unit."""
    for call in case.answers("/v1/market/book"):
        for rows in (call.reply["asks"], call.reply["bids"][::-1]):
            terms = [(int(row["tokens"]), int(row["price"])) for row in rows]
            for (tokens, price), (next_tokens, next_price) in pairwise(terms):
                yield Check((price - 1) * next_tokens <= (next_price + 1) * tokens, call, terms)


def books_hide_no_offer(case: Case) -> Iterator[Check]:
    """A book has every open offer if it is complete, and else all that beat its last row.

    An offer is owed if nobody ever spent it, and both its seller and its block have been there for
    30 s.
    """
    txs = (case.truth.txs | case.pooled_txs).values()
    spent = {spend.outpoint for tx in txs for spend in tx.inputs}
    sales = [
        (purse, call.reply)
        for purse in case.purses
        for call in purse.acknowledged()
        if call.route == "/v1/wallet/sell" and purse.is_original and purse in case.last_purses()
        if lot(call.reply) not in spent and not purse.amendments(call.reply["id"])
    ]
    timeline = case.timeline
    for call in case.answers("/v1/market/book"):
        book, since = call.reply, call.sent - _LISTING_S
        link = case.tree.find(book["block"])
        if not (link and book["synced"] and timeline.is_at_work(call.host, call.sent, call.got)):
            continue
        tips, texts = [link, *case.tree.best(since, call.got)], {r["offer"] for r in book["asks"]}
        is_whole = book["complete"] and len(book["asks"]) == book["ask_count"]
        for purse, item in sales:
            tokens, price = map(abs, legs(item))
            if (
                is_whole
                or any(
                    price * int(r["tokens"]) < (int(r["price"]) - 1) * tokens for r in book["asks"]
                )
            ) and (
                all(lot(item) in case.held(purse, tip).entries for tip in tips)
                and timeline.is_at_work(purse.wallet.host, since, call.got)
            ):
                facts = (book["complete"], book["ask_count"], item)
                yield Check(item["offer"]["text"] in texts, call, facts)


def _returned_to_seller(case: Case, swap: Tx) -> tuple[int, ...]:
    """What output 0 may hold beside the price. An offer with a reserve gets back all its coin."""
    (txid, vout), sequence = swap.inputs[0]
    if sequence in _SEQUENCES_WITH_A_RESERVE:
        return (case.truth.txs[txid].outputs[vout].value,)
    return (0, _DUST)


def listed_trades_have_their_terms(case: Case) -> Iterator[Check]:
    """A trader's purchase is listed with its tokens, at the price that output 0 gives."""
    for call in case.answers("/v1/market/trades"):
        for trade in call.reply["trades"]:
            link = case.tree.find(trade["block"])
            wallets = case.truth.states[link].wallets.values() if link else ()
            for move in filter(None, (wallet.moves.get(trade["txid"]) for wallet in wallets)):
                if move.tokens > 0:
                    swap = case.truth.txs[unshown(trade["txid"])]
                    returned = swap.outputs[0].value - int(trade["price"])
                    is_priced = returned in _returned_to_seller(case, swap)
                    yield Check(is_priced and int(trade["tokens"]) == move.tokens, call, trade)


def listed_trades_are_on_the_chain(case: Case) -> Iterator[Check]:
    """Each recent trade is in its block, on the reply's chain."""
    txids = {link: {shown(tx.txid) for tx in link.raw.txs} for link in case.tree.links.values()}
    for call in case.answers("/v1/market/trades"):
        tip = case.tree.find(call.reply["block"])
        for trade in call.reply["trades"]:
            link = case.tree.find(trade["block"])
            yield Check(
                bool(tip and link and tip.holds(link) and trade["txid"] in txids[link]), call, trade
            )


def _market_orders(case: Case) -> Iterator[Call]:
    return (call for call in case.calls if call.ok and call.route in _ORDERS)


def _size(case: Case, call: Call, item: Json) -> Json:
    """A swap's proved tokens, or else its claim if that is what it moved in its block."""
    claim, link = item.get("claimed_tokens"), case.tree.find(item.get("block"))
    if item["tokens"] is None and claim and link and (purse := case.purse_of(call)):
        move = case.held(purse, link).moves.get(item["txid"])
        return claim if move and move.tokens == int(claim) else None
    return item["tokens"]


def _price(item: Json) -> Json:
    return None if item.get("fee", "0") is None else item["coin"]


def _fills(call: Call) -> list[Json]:
    """An order's items, or those that a dry run would make."""
    if not call.body.get("dry_run"):
        return [fill["item"] for fill in call.reply["fills"]]
    side = call.route.rpartition("/")[2]
    sign = 1 if side == "buy" else -1
    return [
        {"kind": side, "state": "pending"}
        | {"tokens": sign * int(fill["tokens"]), "coin": -sign * int(fill["price"])}
        for fill in call.reply["fills"]
    ]


def _offers(case: Case) -> dict[str, Json]:
    """The sellers' items, by their offers' texts. A restored copy may not know the amounts."""
    return {
        item["offer"]["text"]: item
        for purse in case.purses
        for view in purse.views
        for item in view.items.values()
        if item["offer"] and item["offer"]["text"] and item["state"] == "signed"
        if item["tokens"] and item["coin"]
    }
