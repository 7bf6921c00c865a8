"""Money that could go astray between what a wallet shows and what it signs."""

import csv
import io
from collections.abc import Iterator
from decimal import Decimal
from itertools import pairwise

from ...bitcoin import Outpoint, Tx, shown, unshown
from ...record import Call, Json
from ..case import Case, Purse, View, placed_items
from ..rule import Check
from ..terms import lot
from ..timeline import LAPSE_S, touched

_CSV = "/v1/wallet/history.csv"
_COIN = 100_000_000
_SUMS = ("total", "found", "pending", "swappable")
_NOT_LINES = (*_SUMS, "block", "found_at", "unheard_providers", "unknown")
_PLAIN_ORDERS = ("/v1/wallet/send", "/v1/wallet/sell", "/v1/wallet/reattach")
# A wallet has this long to hear what providers make of its transactions.
_VERDICT_S = 5


def balance_lines_add_up(case: Case) -> Iterator[Check]:
    """For tokens and for coin, the total and what is pending make the sum of the other lines.

    For coin, `found` takes the place of a total for an older block, and otherwise equals it.
    """
    for call in case.answers("/v1/wallet/balance"):
        for lines in (call.reply["tokens"], call.reply["coin"]):
            if lines["total"] is not None:
                parts = [int(units) for name, units in lines.items() if name not in _NOT_LINES]
                found = lines.get("found", lines["total"])
                agrees = found == lines["total"] or lines["found_at"] != lines["block"]
                whole = int(found) + int(lines["pending"])
                yield Check(agrees and whole == sum(parts) and min(parts) >= 0, call, lines)
        if reserves := int(call.reply.get("offer_reserves", 0)):
            yield Check(0 < reserves <= int(call.reply["coin"]["with_tokens"]), call, call.reply)


def exports_add_up(case: Case) -> Iterator[Check]:
    """A CSV is refused, or its columns sum to what the wallet holds. At the end it is given.

    An export is of the block at which the histories before and after it agree. It is cut only
    where those are incomplete, and then sums to what the wallet held at its last block. At the end
    it is cut only if a provider is faulty.
    """
    for purse in case.purses:
        exports = [call for call in purse.calls if call.route == _CSV]
        for before, after in pairwise(purse.views) if exports else ():
            if before.tip is after.tip and before.call.reply == after.call.reply:
                for call in exports:
                    if call.ok and before.call.got <= call.sent <= call.got <= after.call.sent:
                        if (cut := _cut_before(call.reply)) is not None:
                            admitted = before.call.reply["incomplete_from"]
                            is_right = cut == admitted and _cut_adds_up(case, purse, before, call)
                            yield Check(is_right, call, (admitted, _sums(call.reply)))
                            continue
                        sums, true = _sums(call.reply), (before.held.tokens, before.held.coin)
                        is_right = sums == true and _is_filled_in(call.reply, purse)
                        yield Check(is_right, call, (purse.wallet.origin, sums, true))
        for call in exports:
            if call.sent >= case.settled:
                is_whole = call.ok and _cut_before(call.reply) is None
                yield Check(is_whole or (call.ok and _may_be_cut(case, call)), call, call.reply)


def fees_keep_to_the_preview(case: Case) -> Iterator[Check]:
    """An order that agrees to a preview pays no more in fees than the most that it showed.

    That holds to the end for a market order, with the cancellations of its failed swaps, unless
    the trader amends it. Taking an offer again gives the earlier item, which is no new order.
    """
    for purse in case.purses:
        earlier: set[int] = set()
        for call in purse.acknowledged():
            earlier.update(purse.listed_before(call))
            items = [item for item in placed_items(call) if item["id"] not in earlier]
            earlier |= {item["id"] for item in items}
            if call.preview and items:
                most = int(call.preview.get("max_fee") or call.preview["fee"])
                yield Check(_fees(items) <= most, call, (most, items))
                if "fills" in call.reply and not any(purse.amendments(i["id"]) for i in items):
                    for view in list(purse.views_after(call))[-1:]:
                        later = [view.items[i["id"]] for i in items if i["id"] in view.items]
                        yield Check(_fees(later) <= most, call, (most, later))


def live_payments_are_shown(case: Case) -> Iterator[Check]:
    """While a payment waits in the miner's mempool its item names it, even after a refused bump."""
    for purse in case.purses:
        sends = {c.reply["id"]: c for c in purse.acknowledged() if c.route == "/v1/wallet/send"}
        for view in purse.views if sends else ():
            since, until = view.call.sent - _VERDICT_S, view.call.got
            pooled = case.pooled_throughout(since, until)
            if pooled and case.timeline.has_most_providers(view.call.host, since, until):
                for number, order in sends.items():
                    item, txid = view.items.get(number), order.reply["txid"]
                    if item and txid in pooled and not _is_amended(purse, number, since, until):
                        yield Check(item["txid"] == txid, view.call, (txid, item))


def payments_rest_on_nothing_replaceable(case: Case) -> Iterator[Check]:
    """A payment or reattachment has no unconfirmed ancestor that someone else can replace.

    That is a transaction with an input of someone else's, or one that spends an offer's lot.
    """
    first_mined: dict[bytes, float] = {}
    for link in sorted(case.tree.links.values(), key=lambda link: -link.at):
        first_mined |= {tx.txid: link.at for tx in link.raw.txs}
    txs = case.truth.txs | case.pooled_txs
    for purse in case.purses:
        orders = [call for call in purse.acknowledged() if call.route in _PLAIN_ORDERS]
        lots = {lot(call.reply) for call in orders if call.reply["offer"]}
        for call in orders:
            item = call.reply
            if item["offer"] or (txid := unshown(item["txid"])) not in txs:
                continue
            waiting, ancestors = [txid], set[bytes]()
            while waiting:
                for name in {spend.outpoint[0] for spend in txs[waiting.pop()].inputs} - ancestors:
                    if name in txs and first_mined.get(name, call.got) >= call.got:
                        ancestors.add(name)
                        waiting.append(name)
            risky = [shown(a) for a in ancestors if _is_replaceable(case, purse, txs, txs[a], lots)]
            yield Check(not risky, call, (risky, item))


def wallets_strand_no_tokens(case: Case) -> Iterator[Check]:
    """On every fork, whatever spends a wallet's token output also moves its tokens.

    The player's other software strands some on purpose, with outputs that hold nothing.
    """
    for link, state in case.truth.states.items():
        for held in state.wallets.values():
            for tx in link.raw.txs if link.valid else ():
                move = held.moves.get(shown(tx.txid))
                if move and move.spent and any(output.value for output in tx.outputs):
                    stranded = [s.outpoint for s in tx.inputs if s.outpoint in held.entries]
                    yield Check(not stranded, f"{shown(tx.txid)} at {link.height}", stranded)


def lost_races_cost_nothing(case: Case) -> Iterator[Check]:
    """A swap or an offer may rest on a transaction that is replaced, and then it has no fee.

    An offer whose own first transaction was mined has paid for that.
    """
    for purse in case.purses:
        for view in purse.views:
            for item in view.items.values():
                if item["state"] == "conflicted" and item["kind"] in ("buy", "sell"):
                    listing = item["offer"] and view.held.moves.get(shown(lot(item)[0]))
                    yield Check(bool(listing) or item["fee"] == "0", view.call, item)


def _fees(items: list[Json]) -> int:
    return sum(int(item["fee"]) for item in items)


def _is_filled_in(text: str, purse: Purse) -> bool:
    """Only a restored wallet may leave tokens out, and must then give their sum in a last row."""
    rows = list(csv.DictReader(io.StringIO(text)))
    has_rest = not purse.is_original and bool(rows) and rows[-1].get("kind") == "unknown"
    return all(row["coin"] and (row["tokens"] or has_rest) for row in rows)


def _cut_adds_up(case: Case, purse: Purse, view: View, export: Call) -> bool:
    """It has no rows that take away unswept deposits, or give the sum of unproved tokens."""
    *rows, last = csv.DictReader(io.StringIO(export.reply))
    if int(last["height"]) > view.tip.height:
        return False
    link = view.tip.chain[int(last["height"])]
    held, unswept = case.held(purse, link), [*case.truth.unspent(case.customers[export.host], link)]
    extras = (0, 0), (sum(it.tokens for it in unswept), sum(it.coin for it in unswept))
    is_unproved = not purse.is_original and not all(row["tokens"] for row in rows)
    tokens, coin = _sums(export.reply)
    return all(row["coin"] for row in rows) and any(
        coin == held.coin + more_coin and (is_unproved or tokens == held.tokens + more_tokens)
        for more_tokens, more_coin in extras
    )


def _may_be_cut(case: Case, export: Call) -> bool:
    faults = [
        it for life in case.timeline.providers for it in life.troubles + life.lies + life.pruned
    ]
    return touched(
        faults + case.timeline.lives[export.host].cuts, export.sent - LAPSE_S, export.got
    )


def _cut_before(text: str) -> int | None:
    rows = list(csv.DictReader(io.StringIO(text)))
    return int(rows[-1]["height"]) + 1 if rows and rows[-1].get("kind") == "cut" else None


def _sums(text: str) -> tuple[int, int]:
    rows = list(csv.DictReader(io.StringIO(text)))

    def column(name: str) -> Decimal:
        return sum((Decimal(row[name] or 0) for row in rows), Decimal())

    return int(column("tokens")), int((column("coin") - column("fee")) * _COIN)


def _is_amended(purse: Purse, number: int, since: float, until: float) -> bool:
    return any(call.sent <= until and call.got >= since for call in purse.amendments(number))


def _is_replaceable(
    case: Case, purse: Purse, txs: dict[bytes, Tx], tx: Tx, lots: set[Outpoint]
) -> bool:
    return any(
        (txid, vout) in lots
        or (
            txid in txs
            and case.truth.words_of.get(txs[txid].outputs[vout].script) != purse.wallet.words
        )
        for (txid, vout), _ in tx.inputs
    )
