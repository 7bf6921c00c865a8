"""The states of items that are not mined. A trader who reads `conflicted` pays again."""

from collections import defaultdict
from collections.abc import Iterator

from ...bitcoin import Outpoint, Output, shown, unshown
from ...record import Json
from ..case import Case, Purse
from ..rule import Check
from ..terms import lot
from ..tree import Link

_UNDER_WAY = ("signed", "pending", "reorged", "cancelling")
_ENDED = ("cancelled", "conflicted")


class _Spends:
    """Which transactions a chain holds or shuts out, of all that the record has seen."""

    def __init__(self, case: Case) -> None:
        self.txs = case.truth.txs | case.pooled_txs
        self._blocks: dict[bytes, list[Link]] = defaultdict(list)
        self._spenders: dict[Outpoint, set[bytes]] = defaultdict(set)
        self._rewards: set[bytes] = set()
        for link in case.tree.links.values():
            self._rewards.add(link.raw.txs[0].txid)
            for tx in link.raw.txs:
                self._blocks[tx.txid].append(link)
                for spend in tx.inputs:
                    self._spenders[spend.outpoint].add(tx.txid)

    def is_mined(self, txid: bytes, tip: Link) -> bool:
        return any(map(tip.holds, self._blocks.get(txid, ())))

    def has_rival(self, txid: bytes, tip: Link) -> bool:
        """Whether the chain has spent an input of this unmined transaction, or lost its block."""
        rivals = (r for spend in self.txs[txid].inputs for r in self._spenders[spend.outpoint])
        return txid in self._rewards or any(self.is_mined(rival, tip) for rival in rivals)

    def spenders_of_all(self, txid: bytes) -> set[bytes]:
        """The transactions of any fork that spend every input of this one."""
        return set.intersection(
            *(self._spenders[spend.outpoint] for spend in self.txs[txid].inputs)
        )

    def unmined_line(self, txid: bytes, tip: Link) -> set[bytes]:
        """The transaction and its ancestors, as far as they are not mined or are unknown."""
        line, waiting = set[bytes](), [txid]
        while waiting:
            if (name := waiting.pop()) not in line and not self.is_mined(name, tip):
                line.add(name)
                if name in self.txs and name not in self._rewards:
                    waiting += [spend.outpoint[0] for spend in self.txs[name].inputs]
        return line


def conflicted_items_have_a_rival(case: Case) -> Iterator[Check]:
    """The history's chain shuts out a conflicted item's transaction, or an ancestor of that."""
    spends = _Spends(case)
    for purse in case.purses:
        for view in purse.views:
            for item in view.items.values():
                if item["state"] == "conflicted" and item["txid"]:
                    line = spends.unmined_line(unshown(item["txid"]), view.tip)
                    if line <= spends.txs.keys():
                        holds = any(spends.has_rival(txid, view.tip) for txid in line)
                        yield Check(holds, view.call, (view.tip.height, item))


def items_under_way_are_undecided(case: Case) -> Iterator[Check]:
    """A whole history calls no transaction unmined if its chain has it, or has spent an input."""
    spends = _Spends(case)
    for purse in case.purses:
        for view in (v for v in purse.views if v.call.reply["incomplete_from"] is None):
            for item in view.items.values():
                txid = item["state"] in _UNDER_WAY and item["txid"] and unshown(item["txid"])
                if txid and txid in spends.txs and not (item["offer"] and lot(item)[0] == txid):
                    is_decided = spends.is_mined(txid, view.tip) or spends.has_rival(txid, view.tip)
                    yield Check(not is_decided, view.call, (view.tip.height, item))


def ended_orders_are_not_sent_again(case: Case) -> Iterator[Check]:
    """An order that has read cancelled or conflicted is never pending or quoted again.

    If a fork makes it possible again, its item says so. A quote's splits may be sent again.
    """
    for purse in case.purses:
        ended: set[int] = set()
        deposits = {n for v in purse.views for n, it in v.items.items() if it["kind"] == "receive"}
        for view in purse.views:
            for number in ended & view.items.keys():
                item = view.items[number]
                is_sent = item["state"] in ("pending", "negotiating")
                is_unexplained = item["state"] in ("reorged", "signed") and not item.get("paused")
                yield Check(not is_sent and not is_unexplained, view.call, item)
            ended |= {
                number
                for number, item in view.items.items()
                if item["state"] in _ENDED and number not in deposits and not _is_split(item)
            }


def ended_offers_cannot_be_taken(case: Case) -> Iterator[Check]:
    """The lot of an offer that reads cancelled or conflicted is not in the ledger."""
    for purse in case.purses:
        for view in purse.views:
            for item in view.items.values():
                if item["offer"] and item["state"] in _ENDED:
                    yield Check(lot(item) not in view.held.entries, view.call, item)


def made_payments_never_read_conflicted(case: Case) -> Iterator[Check]:
    """A payment is not called conflicted while another version of it is mined, or it names that.

    A version spends the same coins, pays others the same outputs, and moves the same tokens.
    """
    spends = _Spends(case)

    def paid(purse: Purse, txid: bytes) -> list[Output]:
        outputs = (output for output in spends.txs[txid].outputs if output.value)
        return [o for o in outputs if case.truth.words_of.get(o.script) != purse.wallet.words]

    for purse in case.purses:
        for view in purse.views:
            for item in view.items.values():
                txid = item["state"] == "conflicted" and item["txid"] and unshown(item["txid"])
                if item["kind"] == "send" and txid in spends.txs and paid(purse, txid):
                    versions = [
                        shown(rival)
                        for rival in spends.spenders_of_all(txid)
                        if (move := view.held.moves.get(shown(rival)))
                        and (str(move.tokens), paid(purse, rival))
                        == (item["tokens"], paid(purse, txid))
                    ]
                    is_named = item.get("payee_paid_by") in versions
                    yield Check(not versions or is_named, view.call, (versions, item))


def _is_split(item: Json) -> bool:
    return item["kind"] == "send" and bool(item.get("quote"))
