"""What every address and wallet truly holds at every block."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field, replace
from functools import cache
from itertools import count, islice
from typing import NamedTuple

from ..bitcoin import Outpoint, Tx, shown
from ..keys import CHAINS, RING_KEYS, Chain, output_keys, output_script
from ..record import Json
from .ledger import Effect, Entries, Entry, Ledger
from .tree import Link, Tree


class Coin(NamedTuple):
    value: int
    height: int


class Payment(NamedTuple):
    script: bytes
    coin: int
    tokens: int
    is_recovery: bool


class Move(NamedTuple):
    """What a mined transaction gave to a wallet, or took from it."""

    block: Link
    tokens: int
    coin: int
    # The whole transaction's.
    fee: int
    # The wallet's inputs, and whether there are others.
    spent: list[Coin]
    is_shared: bool
    # The tokens on each of the wallet's outputs.
    lots: dict[int, int]


@dataclass
class Holdings:
    entries: Entries = field(default_factory=dict)
    coins: dict[Outpoint, Coin] = field(default_factory=dict)
    moves: dict[str, Move] = field(default_factory=dict)

    @property
    def tokens(self) -> int:
        return sum(entry.amount for entry in self.entries.values())

    @property
    def coin(self) -> int:
        return sum(coin.value for coin in self.coins.values())

    @property
    def detached(self) -> int:
        return sum(entry.amount for at, entry in self.entries.items() if at not in self.coins)


@dataclass
class State:
    ledger_hash: str
    # By script, for the watched ones. Base coin is counted as it comes, and never as it leaves.
    tokens: Counter[bytes]
    coin_received: Counter[bytes]
    # By the wallet's words.
    wallets: dict[str, Holdings]


class Truth:
    def __init__(
        self, tree: Tree, network: Json, watched: set[bytes], seeds: Iterable[str]
    ) -> None:
        self.txs = {tx.txid: tx for link in tree.links.values() for tx in link.raw.txs}
        paid = {output.script for tx in self.txs.values() for output in tx.outputs}
        self._watched = watched
        pages = [(words, *page) for words in seeds for page in _pages(words, paid)]
        self.words_of = {script: words for words, _, _, scripts in pages for script in scripts}
        self.chain_of = {script: chain for _, chain, _, scripts in pages for script in scripts}
        self.outside_ring = {script for _, _, page, scripts in pages if page for script in scripts}
        # The wallets that an older build took past the ring.
        self.far_wallets = {self.words_of[script] for script in self.outside_ring & paid}
        self._coin_owners: dict[Outpoint, str] = {}
        self.states: dict[Link, State] = {}
        # Each block's outputs to wallets and watched scripts, and the blocks that spend each.
        self.payments: dict[Link, dict[Outpoint, Payment]] = defaultdict(dict)
        self._spenders: dict[Outpoint, list[Link]] = {}

        genesis = tree.links[network["genesis"]["block"]["hash"]]
        ledger = Ledger.at_genesis(int(network["mark"], 16), network["genesis"])
        wallets = {words: Holdings() for words in self.words_of.values()}
        first = State(ledger.hash.hex(), Counter(), Counter(), wallets)
        for entry in ledger.entries.values():
            first.tokens[entry.owner] += entry.amount
        self.states[genesis] = first
        self._replay(genesis, ledger)

    def unspent(self, scripts: set[bytes], tip: Link) -> Iterator[Payment]:
        for link in tip.chain:
            for at, payment in self.payments.get(link, {}).items():
                if payment.script in scripts and not self.is_spent(at, tip):
                    yield payment

    def is_spent(self, at: Outpoint, tip: Link) -> bool:
        return any(map(tip.holds, self._spenders[at]))

    def _replay(self, genesis: Link, first: Ledger) -> None:
        waiting = [(genesis, first)]
        while waiting:
            parent, old = waiting.pop()
            for link in parent.children:
                is_last = link is parent.children[-1]
                ledger = old if is_last else replace(old, entries=dict(old.entries))
                self.states[link] = self._advance(self.states[parent], ledger, link)
                waiting.append((link, ledger))

    def _advance(self, old: State, ledger: Ledger, link: Link) -> State:
        effects = ledger.apply(link.raw, link.height, lambda h: link.chain[h].raw.merkle_root)
        state = State(
            ledger.hash.hex(), old.tokens.copy(), old.coin_received.copy(), dict(old.wallets)
        )
        for tx, effect in zip(link.raw.txs, effects, strict=True):
            self._count_watched(state, tx, effect)
            self._note_payments(link, tx, effect)
            for words in self._touched(tx, effect):
                state.wallets[words] = self._after(state.wallets[words], words, link, tx, effect)
        return state

    def _count_watched(self, state: State, tx: Tx, effect: Effect) -> None:
        for sign, entries in ((-1, effect.removed), (1, effect.created)):
            for entry in entries.values():
                if entry.owner in self._watched:
                    state.tokens[entry.owner] += sign * entry.amount
        for output in tx.outputs:
            if output.script in self._watched:
                state.coin_received[output.script] += output.value

    def _note_payments(self, link: Link, tx: Tx, effect: Effect) -> None:
        for spend in tx.inputs:
            self._spenders.get(spend.outpoint, []).append(link)
        for vout, (coin, script) in enumerate(tx.outputs):
            if script in self._watched or script in self.words_of:
                at = tx.txid, vout
                tokens, _, recovered = effect.created.get(at, Entry(0, script))
                self.payments[link][at] = Payment(script, coin, tokens, recovered is not None)
                self._spenders.setdefault(at, [])

    def _touched(self, tx: Tx, effect: Effect) -> set[str]:
        scripts = [o.script for o in tx.outputs] + [e.owner for e in effect.removed.values()]
        found = [self.words_of.get(script) for script in scripts]
        found += [self._coin_owners.get(spend.outpoint) for spend in tx.inputs]
        return {words for words in found if words}

    def _after(self, old: Holdings, words: str, link: Link, tx: Tx, effect: Effect) -> Holdings:
        spent = {spend.outpoint for spend in tx.inputs}
        new = Holdings(
            {at: entry for at, entry in old.entries.items() if at not in effect.removed},
            {at: coin for at, coin in old.coins.items() if at not in spent},
        )
        for vout, output in enumerate(tx.outputs):
            if self.words_of.get(output.script) == words:
                outpoint = (tx.txid, vout)
                self._coin_owners[outpoint] = words
                new.coins[outpoint] = Coin(output.value, link.height)
                if outpoint in effect.created:
                    new.entries[outpoint] = effect.created[outpoint]
        own = [old.coins[at] for at in spent if at in old.coins]
        lots = {vout: e.amount for (txid, vout), e in new.entries.items() if txid == tx.txid}
        legs = (new.tokens - old.tokens, new.coin - old.coin, self._fee(tx))
        move = Move(link, *legs, own, len(own) < len(spent), lots)
        new.moves = old.moves | {shown(tx.txid): move}
        return new

    def _fee(self, tx: Tx) -> int:
        parents = [(self.txs.get(txid), vout) for (txid, vout), _ in tx.inputs]
        spent = sum(parent.outputs[vout].value for parent, vout in parents if parent)
        return spent - sum(output.value for output in tx.outputs)


@cache
def _page(words: str, chain: Chain, number: int) -> list[bytes]:
    keys = output_keys(words, chain, number * RING_KEYS)
    return [output_script(key) for key in islice(keys, RING_KEYS)]


def _pages(words: str, paid: set[bytes]) -> Iterator[tuple[Chain, int, list[bytes]]]:
    """Each chain's ring, which is page 0, and further pages up to one that was never paid."""
    for chain in CHAINS:
        for number in count():
            yield chain, number, (scripts := _page(words, chain, number))
            if paid.isdisjoint(scripts):
                break
