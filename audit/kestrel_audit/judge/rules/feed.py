"""The feed of deposits, by which a shop or a desk credits its customers."""

from collections import defaultdict
from collections.abc import Iterator
from math import inf

from ...address import script_of
from ...bitcoin import Outpoint, shown
from ...keys import RECEIVING
from ...record import FEED, Call, Json
from ..case import FINAL_DEPTH, Case
from ..rule import Check
from ..terms import outpoint_of
from ..tree import Link


def deposit_rows_are_true(case: Case) -> Iterator[Check]:
    """A row of the feed has an output of its block, with the true address, coin and tokens.

    Recovered tokens count as none, since their address has been credited with them before.
    """
    for call in case.answers(FEED):
        for row in (row for row in call.reply["deposits"] if row["state"] != "reorged"):
            at, link = outpoint_of(row["outpoint"]), case.tree.find(row["block"])
            true = case.truth.payments.get(link, {}).get(at) if link else None
            holds = (
                true is not None
                and (script_of(row["address"]), int(row["coin"])) == (true.script, true.coin)
                and row["tokens"] in (None, str(0 if true.is_recovery else true.tokens))
            )
            yield Check(holds, call, (true, row))


def credited_deposits_are_buried(case: Case) -> Iterator[Check]:
    """A deposit's last row is `reorged` unless the feed's chain has its block.

    It is `final` only if that block is valid and has six on top. While the feed is incomplete, its
    block may trail that of a `confirmed` row.
    """
    for call, tip, rows in _books(case):
        wrong = []
        for row in (row for row in rows.values() if row["state"] != "reorged"):
            link = case.tree.find(row["block"])
            is_ahead = link and link.holds(tip) and call.reply["incomplete_from"] is not None
            is_there = link and (tip.holds(link) or is_ahead)
            is_safe = link and link.valid and tip.height - link.height >= FINAL_DEPTH
            if not is_there or (row["state"] == "final" and not is_safe):
                wrong.append(row)
        yield Check(not wrong, call, (tip.height, wrong))


def feeds_end_with_every_deposit(case: Case) -> Iterator[Check]:
    """At the end, a client that has kept its cursor has credited each buried deposit.

    That holds across every crash and restore, for deposit addresses and those of `receive`.
    """
    for call, tip, rows in _books(case):
        if call.sent >= case.settled:
            upto = min(tip.height - FINAL_DEPTH + 1, call.reply["incomplete_from"] or inf)
            owed = (at for link, at in _deposits(case, call, tip) if link.height < upto)
            missed = [at for at in owed if rows.get(at, {}).get("state") != "final"]
            yield Check(not missed, call, [(shown(txid), vout) for txid, vout in missed])


def feeds_are_whole_as_far_as_they_say(case: Case) -> Iterator[Check]:
    """With an honest provider, each deposit up to the feed's `final_to` has had a `final` row."""
    for call, tip, rows in _books(case):
        last = call.reply.get("final_to")
        if last is not None and case.timeline.is_served(call.host, call.sent, call.got):
            owed = (at for link, at in _deposits(case, call, tip) if link.height <= last)
            missed = [at for at in owed if rows.get(at, {}).get("state") != "final"]
            yield Check(not missed, call, (last, [(shown(txid), vout) for txid, vout in missed]))


def unswept_deposits_are_right(case: Case) -> Iterator[Check]:
    """A balance's `deposits` are what the customers' addresses hold, at the totals' blocks."""
    for call in case.answers("/v1/wallet/balance"):
        if (unswept := call.reply.get("deposits")) and (scripts := case.customers[call.host]):
            for asset, figures in (("tokens", call.reply), ("coin", call.reply["coin"])):
                if unswept[asset] is not None and (tip := case.tree.find(figures["block"])):
                    true = sum(getattr(it, asset) for it in case.truth.unspent(scripts, tip))
                    yield Check(int(unswept[asset]) == true, call, (asset, true, call.reply))


def _books(case: Case) -> Iterator[tuple[Call, Link, dict[Outpoint, Json]]]:
    """Each outpoint's last row, whenever a host's client has read the feed to its end."""
    books: dict[str, dict[Outpoint, Json]] = defaultdict(dict)
    for call in case.answers(FEED):
        rows = books[call.host]
        if call.reply["restarted"]:
            rows.clear()
        rows |= {outpoint_of(row["outpoint"]): row for row in call.reply["deposits"]}
        if not call.reply["more"] and (tip := case.tree.find(call.reply["block"])):
            yield call, tip, rows


def _deposits(case: Case, call: Call, tip: Link) -> Iterator[tuple[Link, Outpoint]]:
    """What others have paid to the host's customers' addresses, or to its receiving ring."""
    truth, purse, customers = case.truth, case.purse_of(call), case.customers[call.host]
    moves = case.held(purse, tip).moves if purse else {}
    for link in tip.chain:
        for at, (script, *_) in truth.payments.get(link, {}).items():
            move = moves.get(shown(at[0]))
            is_ours = purse is not None and truth.words_of.get(script) == purse.wallet.words
            is_receiving = truth.chain_of.get(script) in RECEIVING
            is_receipt = is_ours and is_receiving and move and not move.spent
            if script in customers or (is_receipt and script not in truth.outside_ring):
                yield link, at
