"""Limit orders, and offers that have an end."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from math import inf
from statistics import median_high

from ...bitcoin import unshown
from ...record import Call
from ..case import MINED, Case, Purse, is_limit_order
from ..rule import Check
from ..terms import LADDER, QUOTES, lot
from ..tree import Link

# Blocks in which a provider sends an ending that is due, and a miner takes it.
_ENDING_BLOCKS = 5
# For this long after it was overtaken, a synced node may still show a block.
_LAG_S = 60
# An order races for at most 30 s.
_WORK_S = 35
# A host that has answered nothing for this long was off or paused.
_AWAY_S = 3
_OTHER_ROUTES = {"buy": "/v1/wallet/take", "sell": "/v1/wallet/sell"}


def limit_orders_keep_to_amount_and_limit(case: Case) -> Iterator[Check]:
    """At every block, an order's mined parts truly move no more than it asked, within its limit."""
    for purse, call in _placed(case):
        for view in purse.views_after(call):
            parts = (i for i in view.mined() if i.get("part_of") == call.reply["order"]["id"])
            if txids := {item["txid"] for item in parts}:
                holds = _keeps_to(case, purse, call, view.tip, txids)
                yield Check(holds, view.call, (call.body, txids))


def lone_limit_orders_hold_on_every_fork(case: Case) -> Iterator[Check]:
    """If a wallet's one order on a side is a limit order, all of its swaps there keep to that.

    This goes by the chain alone, and so covers every copy of the wallet.
    """
    leaves = [link for link in case.tree.links.values() if link.valid and not link.children]
    orders: dict[tuple[str, str], dict[str, tuple[Purse, Call]]] = defaultdict(dict)
    for purse in case.purses:
        for key, (call, *_) in purse.orders.items():
            for side in _OTHER_ROUTES:
                if _trades(call, side):
                    orders[purse.wallet.words, side][key] = purse, call
    for (_, side), by_key in orders.items():
        (purse, call), *others = by_key.values()
        for leaf in leaves if is_limit_order(call) and not others else ():
            sign, moves = 1 if side == "buy" else -1, case.held(purse, leaf).moves
            swaps = [t for t, move in moves.items() if move.spent and move.is_shared]
            txids = [txid for txid in swaps if sign * moves[txid].tokens > 0]
            yield Check(_keeps_to(case, purse, call, leaf, txids), call, (leaf.height, txids))


def limit_orders_keep_to_their_fees(case: Case) -> Iterator[Check]:
    """An order's swaps and open lots cost at most its `max_fee`, unless its owner amends one."""
    for purse, call in _placed(case):
        for view in purse.views_after(call) if "max_fee" in call.body else ():
            number = call.reply["order"]["id"]
            parts = [item for item in view.items.values() if item.get("part_of") == number]
            if parts and not any(purse.amendments(item["id"]) for item in parts):
                fees = [int(i["fee"] or 0) for i in parts if i["state"] in (*MINED, "signed")]
                yield Check(sum(fees) <= int(call.body["max_fee"]), view.call, (call.body, fees))


def limit_orders_sum_their_parts(case: Case) -> Iterator[Check]:
    """An order's `confirmed` is the sum of its mined swaps, and it lists all its parts."""
    for purse in case.purses:
        for view in purse.views:
            for number, item in view.orders.items():
                parts = {n: it for n, it in view.items.items() if it.get("part_of") == number}
                swaps = [p for p in parts.values() if p["state"] in MINED and p["kind"] != "send"]
                mined = sum(abs(int(p["tokens"] or p.get("claimed_tokens") or 0)) for p in swaps)
                order = item["order"]
                holds = parts.keys() == set(order["parts"]) and int(order["confirmed"]) == mined
                yield Check(holds, view.call, (mined, list(parts), order))


def limit_orders_offer_no_more_than_is_left(case: Case) -> Iterator[Check]:
    """What an order has traded, has resting and has yet to place is within its amount."""
    for purse in case.purses:
        for view in purse.views:
            for order in (item["order"] for item in view.orders.values()):
                used = sum(int(order.get(name) or 0) for name in ("traded", "resting", "unplaced"))
                yield Check(used <= int(order["tokens"]), view.call, order)


def limit_orders_survive(case: Case) -> Iterator[Check]:
    """An acknowledged limit order is in every later history, with its terms and its parts."""
    for purse, call in _placed(case):
        asked = [call.route.rpartition("/")[2], call.body["tokens"], call.body["limit"]]
        parts: set[int] = set()
        for view in purse.views_after(call):
            order = view.orders.get(call.reply["order"]["id"], {}).get("order", {})
            terms = [order.get(field) for field in ("side", "tokens", "limit")]
            earlier, parts = parts, set(order.get("parts", ()))
            yield Check(terms == asked and earlier <= parts, view.call, (call.body, order))


def limit_orders_go_on_or_say_why(case: Case) -> Iterator[Check]:
    """A wallet that gives balances leaves none of an order unplaced for 35 s without a cause."""
    for purse in case.purses:
        unplaced: dict[int, tuple[list[int], float]] = {}
        views, last = {id(view.call): view for view in purse.views}, 0.0
        for call in purse.calls:
            is_refused = call.route == "/v1/wallet/balance" and not call.ok
            if is_refused or call.got > last + _AWAY_S:
                unplaced.clear()
            last = call.got
            for number, item in view.orders.items() if (view := views.get(id(call))) else ():
                order, (parts, since) = item["order"], unplaced.pop(number, ([], call.got))
                since = since if parts == order["parts"] else call.got
                if int(order["unplaced"]) and not item["paused"]:
                    unplaced[number] = order["parts"], since
                yield Check(number not in unplaced or call.sent < since + _WORK_S, call, item)


def keys_give_the_same_limit_order(case: Case) -> Iterator[Check]:
    """Repeating an acknowledged limit order with its key names the same order."""
    for purse, first in _placed(case):
        for call in purse.orders[first.key or ""]:
            if call.ok and call is not first:
                yield Check(call.reply["order"]["id"] == first.reply["order"]["id"], call)


def cancelled_orders_gain_no_part(case: Case) -> Iterator[Check]:
    """After the reply to its cancellation, a limit order has no open quote, and signs no more.

    A lot is on offer again only after a fork, which may have undone its sale or its conflict.
    """
    for purse, placed in _placed(case):
        number, before = placed.reply["order"]["id"], None
        done = (c for c in purse.amendments(number) if c.ok and c.route.endswith("/cancel"))
        for view in purse.views_after(call) if (call := next(done, None)) else ():
            parts = [item for item in view.items.values() if item.get("part_of") == number]
            before = {item["id"] for item in parts} if before is None else before
            new = [i for i in parts if i["id"] not in before or i["state"] == "negotiating"]
            if call and all(view.tip.holds(tip) for tip in _tips_since(case, call, view.call)):
                new += [item for item in parts if item["offer"] and item["offer"]["open"]]
            yield Check(not new, view.call, new)


def offers_end(case: Case) -> Iterator[Check]:
    """At the end, no offer is in the ledger whose end the chain's median time has long passed."""
    for purse in case.purses:
        for view in (view for view in purse.views if view.call.sent >= case.settled):
            blocks = view.tip.chain[:-_ENDING_BLOCKS][-11:]
            for item in view.items.values():
                ends = item["offer"] and item["offer"].get("ends")
                if ends and ends < median_high(link.raw.time for link in blocks):
                    yield Check(lot(item) not in view.held.entries, view.call, item)


def offers_have_the_end_that_was_asked(case: Case) -> Iterator[Check]:
    """An offer ends `seconds` after its order, if the node's clock is right, and else never."""
    for purse in case.purses:
        life = case.timeline.lives[purse.wallet.host]
        for call in (c for c in purse.new_signings() if c.ok and c.route == _OTHER_ROUTES["sell"]):
            if life.has_right_clock(call.sent, call.got) and not case.signed_elsewhere(call):
                ends, seconds = call.reply["offer"].get("ends"), call.body.get("seconds")
                is_timed = ends and seconds and call.sent - 1 <= ends - seconds <= call.got + 1
                yield Check(bool(is_timed) or not (ends or seconds), call, (call.body, ends))


def offers_end_only_when_due(case: Case) -> Iterator[Check]:
    """An offer that its owner has not amended is cancelled by no block from before its end.

    A node whose clock is wrong may end it early, and a limit order may place its lots anew.
    """
    for purse in filter(case.is_lone_trader, case.purses):
        life = case.timeline.lives[purse.wallet.host]
        for view in purse.views[-1:]:
            for number, item in view.items.items():
                is_own = item["offer"] and not item.get("part_of") and not purse.amendments(number)
                link = item["state"] == "cancelled" and case.tree.find(item["block"])
                if is_own and life.has_right_clock(purse.wallet.at, link.at if link else inf):
                    ends = item["offer"].get("ends") or inf
                    yield Check(not link or max(link.at, link.raw.time) >= ends, view.call, item)


def _placed(case: Case) -> Iterator[tuple[Purse, Call]]:
    return ((p, call) for p in case.purses for call in p.acknowledged() if is_limit_order(call))


def _tips_since(case: Case, first: Call, last: Call) -> list[Link]:
    """The blocks that a node may have shown between two calls."""
    return case.tree.best(first.sent - _LAG_S, last.got)


def _trades(call: Call, side: str) -> bool:
    if call.route in (QUOTES, LADDER):
        return bool(call.body.get("side", side) == side)
    return call.route in (f"/v1/market/{side}", _OTHER_ROUTES[side])


def _keeps_to(case: Case, purse: Purse, order: Call, tip: Link, txids: Iterable[str]) -> bool:
    amount, limit = int(order.body["tokens"]), int(order.body["limit"])
    sign, traded, truth = 1 if order.route.endswith("buy") else -1, 0, case.truth
    for txid in txids:
        if not (move := case.held(purse, tip).moves.get(txid)):
            return False
        # The maker has the first input, and the taker pays the fee.
        (parent, vout), _ = truth.txs[unshown(txid)].inputs[0]
        is_maker = truth.words_of.get(truth.txs[parent].outputs[vout].script) == purse.wallet.words
        coin = move.coin + (0 if is_maker else move.fee)
        if sign * move.tokens <= 0 or move.tokens * limit + coin * amount < 0:
            return False
        traded += sign * move.tokens
    return traded <= amount
