"""The token rules and the ledger hash: sections 2, 4 and 5 of docs/spec/protocol.md."""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from blake3 import blake3

from ..address import script_of
from ..bitcoin import Input, Outpoint, RawBlock, Tx, little, sha256d, unshown
from ..record import Json
from .payload import Recovery, Transfer, payload

_MATURITY = 100
_NOT_A_HEIGHT_LOCK = 1 << 31 | 1 << 22
_COINBASE_INPUT = (bytes(32), 0xFFFFFFFF)


class Entry(NamedTuple):
    amount: int
    owner: bytes
    recovered: int | None = None


Entries = dict[Outpoint, Entry]


@dataclass
class Effect:
    """What one transaction did."""

    removed: Entries = field(default_factory=dict)
    created: Entries = field(default_factory=dict)


@dataclass
class Ledger:
    mark: int
    genesis_height: int
    entries: Entries
    hash: bytes

    @staticmethod
    def at_genesis(mark: int, genesis: Json) -> "Ledger":
        txid, block = unshown(genesis["txid"]), genesis["block"]
        entries = {
            (txid, row["vout"]): Entry(int(row["amount"]), script_of(row["owner"]))
            for row in genesis["allocations"]
        }
        first = _hash(bytes(32), block["height"], unshown(block["hash"]), Effect({}, entries))
        return Ledger(mark, block["height"], entries, first)

    def apply(self, block: RawBlock, height: int, root_at: Callable[[int], bytes]) -> list[Effect]:
        """Gives each transaction's effect. `root_at` has this chain's Merkle roots by height."""
        effects, net = [Effect()], Effect()
        for tx in block.txs[1:]:
            found = payload(tx) if tx.txid[0] == self.mark else None
            if isinstance(found, Transfer):
                effect = self._transfer(tx, found, height)
            elif found:
                effect = self._recovery(tx, found, height, root_at)
            else:
                effect = Effect()
            for outpoint, entry in effect.removed.items():
                del self.entries[outpoint]
                if net.created.pop(outpoint, None) is None:
                    net.removed[outpoint] = entry
            self.entries |= effect.created
            net.created |= effect.created
            effects.append(effect)
        self.hash = _hash(self.hash, height, block.hash, net)
        return effects

    def _transfer(self, tx: Tx, transfer: Transfer, height: int) -> Effect:
        inputs = {
            spend.outpoint: entry
            for spend in tx.inputs
            if (entry := self.entries.get(spend.outpoint)) and _counts(entry, tx, spend, height)
        }
        left = sum(entry.amount for entry in inputs.values()) - sum(transfer.amounts.values())
        amounts = transfer.amounts | {transfer.remainder: left}
        if not inputs or left < 0 or any((tx.txid, vout) in self.entries for vout in amounts):
            return Effect()
        created = {
            (tx.txid, vout): Entry(amount, tx.outputs[vout].script)
            for vout, amount in sorted(amounts.items())
            if amount
        }
        return Effect(inputs, created)

    def _recovery(
        self, tx: Tx, claim: Recovery, height: int, root_at: Callable[[int], bytes]
    ) -> Effect:
        if claim.input >= len(claim.spender.inputs):
            return Effect()
        old, new = claim.spender.inputs[claim.input].outpoint, (tx.txid, claim.vout)
        if (
            (entry := self.entries.get(old))
            and tx.outputs[claim.vout].script == entry.owner
            and new not in self.entries
            and self.genesis_height <= claim.height <= height - _MATURITY
            and claim.position < 1 << len(claim.spender_branch)
            and [spend.outpoint for spend in claim.coinbase.inputs] == [_COINBASE_INPUT]
            and _root(claim.spender, claim.position, claim.spender_branch) == root_at(claim.height)
            and _root(claim.coinbase, 0, claim.coinbase_branch) == root_at(claim.height)
        ):
            return Effect({old: entry}, {new: entry._replace(recovered=height)})
        return Effect()


def _counts(entry: Entry, tx: Tx, spend: Input, height: int) -> bool:
    return entry.recovered is None or (
        height - entry.recovered >= _MATURITY
        and tx.version >= 2
        and not spend.sequence & _NOT_A_HEIGHT_LOCK
        and spend.sequence & 0xFFFF >= _MATURITY
    )


def _root(tx: Tx, position: int, branch: list[bytes]) -> bytes:
    node = tx.txid
    for level, sibling in enumerate(branch):
        node = sha256d(sibling + node if position >> level & 1 else node + sibling)
    return node


def _hash(parent: bytes, height: int, block: bytes, net: Effect) -> bytes:
    hasher = blake3(b"KSTLEDG1" + parent + little(height, 4) + block)
    hasher.update(little(len(net.removed), 4) + little(len(net.created), 4))
    for txid, vout in net.removed:
        hasher.update(txid + little(vout, 4))
    for (txid, vout), entry in net.created.items():
        hasher.update(txid + little(vout, 4) + little(entry.amount, 8))
        hasher.update(entry.owner.ljust(34, b"\0") + little(entry.recovered or 0, 4))
    return hasher.digest()
