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

    Recovered tokens have no row, since their address has been credited with them before. A `final`
    row lacks its tokens only once they have been spent, which the wallet may not have seen.
    """
    for call in case.answers(FEED):
        is_current = call.sent > case.upgraded(call.host)
        for row in (row for row in call.reply["deposits"] if row["state"] != "reorged"):
            at, link = outpoint_of(row["outpoint"]), case.tree.find(row["block"])
            true = case.truth.payments.get(link, {}).get(at) if link else None
            tip = case.tree.find(call.reply["block"])
            may_be_unproved = row["state"] != "final" or (tip and case.truth.is_spent(at, tip))
            holds = (
                true is not None
                and (script_of(row["address"]), int(row["coin"])) == (true.script, true.coin)
                and not (true.is_recovery and is_current)
                and (
                    row["tokens"] == str(0 if true.is_recovery else true.tokens)
                    or (row["tokens"] is None and (may_be_unproved or not is_current))
                )
            )
            yield Check(holds, call, (true, row))


def credited_deposits_are_buried(case: Case) -> Iterator[Check]:
    """A deposit's last row is `reorged` unless the feed's chain has its block.

    It is `final` only if that block is valid, had six on top when the row was given, and has them
    still. Only a folder that is put back may name an ancestor of the block that buried it.
    """
    given: dict[tuple[str, str], tuple[Call, Link | None]] = {}
    for call, tip, rows in _pages(case):
        given |= {(call.host, row["outpoint"]): (call, tip) for row in call.reply["deposits"]}
        if tip and not call.reply["more"]:
            put_back = case.timeline.lives[call.host].last(["old_folder"], call.sent)
            wrong = []
            for row in (row for row in rows.values() if row["state"] != "reorged"):
                link, (page, then) = case.tree.find(row["block"]), given[call.host, row["outpoint"]]
                is_rewound = page.got < put_back and then and then.holds(tip)
                tops = [then] if is_rewound else [then, tip]
                is_buried = link and all(
                    top and top.height - link.height >= FINAL_DEPTH for top in tops
                )
                is_safe = link and link.valid and is_buried
                if not (link and tip.holds(link)) or (row["state"] == "final" and not is_safe):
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


def _pages(case: Case) -> Iterator[tuple[Call, Link | None, dict[Outpoint, Json]]]:
    """Each outpoint's last row, after each page that a host's client has read."""
    books: dict[str, dict[Outpoint, Json]] = defaultdict(dict)
    for call in case.answers(FEED):
        rows = books[call.host]
        if call.reply["restarted"]:
            rows.clear()
        rows |= {outpoint_of(row["outpoint"]): row for row in call.reply["deposits"]}
        yield call, case.tree.find(call.reply["block"]), rows


def _books(case: Case) -> Iterator[tuple[Call, Link, dict[Outpoint, Json]]]:
    """The same whenever it has read the feed to its end."""
    for call, tip, rows in _pages(case):
        if tip and not call.reply["more"]:
            yield call, tip, rows


def _deposits(case: Case, call: Call, tip: Link) -> Iterator[tuple[Link, Outpoint]]:
    """What others have paid to the host's customers' addresses, or to its receiving ring."""
    truth, purse, customers = case.truth, case.purse_of(call), case.customers[call.host]
    moves = case.held(purse, tip).moves if purse else {}
    for link in tip.chain:
        paid = truth.payments.get(link, {}).items()
        for at, script in ((at, it.script) for at, it in paid if not it.is_recovery):
            move = moves.get(shown(at[0]))
            is_ours = purse is not None and truth.words_of.get(script) == purse.wallet.words
            is_receiving = truth.chain_of.get(script) in RECEIVING
            is_receipt = is_ours and is_receiving and move and not move.spent
            if script in customers or (is_receipt and script not in truth.outside_ring):
                yield link, at
