"""Limit orders, and offers that have an end."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from statistics import median_high

from ...bitcoin import unshown
from ...record import Call
from ..case import Case, Purse, is_limit_order
from ..rule import Check
from ..terms import LADDER, QUOTES, lot
from ..tree import Link

# Blocks in which a provider sends an ending that is due, and a miner takes it.
_ENDING_BLOCKS = 5
# For this long after it was overtaken, a synced node may still show a block.
_LAG_S = 60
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
