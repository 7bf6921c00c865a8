"""A record, sorted for the rules."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from dataclasses import dataclass, field
from functools import cached_property
from math import inf
from typing import TypeVar

from ..address import script_of
from ..bitcoin import Reader
from ..record import (
    FEED,
    PAGE,
    Block,
    Call,
    Change,
    Event,
    Json,
    Line,
    Mempool,
    Played,
    Settled,
    Stall,
    Upgraded,
    Wallet,
    World,
)
from .timeline import Timeline
from .tree import Link, Tree
from .truth import Holdings, Truth

_Kind = TypeVar("_Kind")

MINED = ("confirmed", "final")
FINAL_DEPTH = 6
LIST = "/v1/wallet/send-many"
_NEAR_S = 3
_TAKE = "/v1/wallet/take"
SIGNING = (
    "/v1/wallet/send",
    "/v1/wallet/sell",
    _TAKE,
    "/v1/market/buy",
    "/v1/market/sell",
)


@dataclass
class View:
    """One whole history that a wallet gave."""

    call: Call
    tip: Link
    held: Holdings
    items: dict[int, Json]
    # The items of limit orders themselves, which move nothing and are not among `items`.
    orders: dict[int, Json]

    def mined(self) -> Iterator[Json]:
        return (item for item in self.items.values() if item["state"] in MINED)

    def by_txid(self) -> dict[str, list[Json]]:
        """The mined items. One transaction may take several offers."""
        found = defaultdict(list)
        for item in self.mined():
            found[item["txid"]].append(item)
        return found


@dataclass
class Purse:
    """One wallet on one host, from its making or restoring until it is thrown away."""

    wallet: Wallet
    calls: list[Call] = field(default_factory=list)
    events: list[Event] = field(default_factory=list)
    views: list[View] = field(default_factory=list)
    # Every attempt here at each order that first came here, by its key.
    orders: dict[str, list[Call]] = field(default_factory=lambda: defaultdict(list))

    @property
    def is_original(self) -> bool:
        return self.wallet.origin == "new"

    @property
    def is_late(self) -> bool:
        return self.wallet.origin == "late_words"

    def answers(self, route: str) -> Iterator[Call]:
        return (call for call in self.calls if call.ok and call.route == route)

    @cached_property
    def readings(self) -> list[Call]:
        """What `GET /v1/wallet` said of it."""
        return [call for call in self.answers("/v1/wallet") if call.body is None]

    def acknowledged(self) -> Iterator[Call]:
        """The first acknowledgement of each order."""
        for attempts in self.orders.values():
            if first := next((call for call in attempts if call.ok), None):
                yield first

    def new_signings(self) -> Iterator[Call]:
        """The first attempt at each payment or swap.

        Taking an offer again, with any key, is no new swap if it gives the very same transaction.
        """

        def swap(take: Call) -> Json:
            return take.body["offer"], take.reply["id"], take.reply["txid"]

        takes = [call for call in self.acknowledged() if call.route == _TAKE]
        for first, *_ in self.orders.values():
            earlier = (swap(take) for take in takes if take.got < first.sent)
            is_repeat = first.ok and first.route == _TAKE and swap(first) in earlier
            if first.route in SIGNING and not is_repeat:
                yield first

    def amendments(self, number: int) -> list[Call]:
        """Every attempt to bump or cancel an item."""
        route = f"/v1/wallet/history/{number}/"
        return [c for attempts in self.orders.values() for c in attempts if route in c.route]

    def between_books(self, calls: Iterable[Call]) -> Iterator[tuple[Call, Json, Json]]:
        """The calls that have a whole book of one block just before and just after, with those."""
        books = self.answers("/v1/market/book")
        whole = [book for book in books if book.reply["synced"] and book.reply.get("complete")]
        for call in calls:
            before = [book.reply for book in whole if 0 < call.sent - book.got < _NEAR_S]
            after = [book.reply for book in whole if 0 < book.sent - call.got < _NEAR_S]
            if before and after and before[-1]["block"] == after[0]["block"]:
                yield call, before[-1], after[0]

    def listed_before(self, call: Call) -> Collection[int]:
        """The items in the last history before an order's first attempt, which it did not make."""
        asked = self.orders[call.key or ""][0].sent
        place = bisect_left(self.views, asked, key=lambda view: view.call.got)
        return self.views[place - 1].items.keys() if place else ()

    def views_after(self, call: Call) -> Iterator[View]:
        return (view for view in self.views if view.call.sent > call.got)


class Case:
    def __init__(self, record: Iterable[Line]) -> None:
        lines = list(record)

        def of(kind: type[_Kind]) -> list[_Kind]:
            return [line for line in lines if isinstance(line, kind)]

        [self.world] = of(World)
        self.settled = min((mark.at for mark in of(Settled)), default=inf)
        self._upgrades = of(Upgraded)
        self.acts, self.stalls, self._mempools = of(Played), of(Stall), of(Mempool)
        # The transactions that each look at the miner's mempool was the first to find.
        self.arrivals = [
            (look.at, [Reader(bytes.fromhex(raw)).tx(witnesses=True) for raw in look.raw])
            for look in self._mempools
        ]
        self.pooled_txs = {tx.txid: tx for _, txs in self.arrivals for tx in txs}
        self.calls = sorted(of(Call), key=lambda call: call.got)
        self.tree = Tree(of(Block))
        self.timeline = Timeline(of(Change), self.world.providers, self.world.nodes)
        self.purses = [Purse(wallet) for wallet in sorted(of(Wallet), key=lambda w: w.at)]
        seeds = {purse.wallet.words for purse in self.purses}
        # The scripts of the deposit addresses that each host has given out.
        self.customers: dict[str, set[bytes]] = defaultdict(set)
        for call in self.answers(f"{FEED}/addresses"):
            for customer in call.reply["customers"]:
                addresses = customer["token_address"], customer["coin_address"]
                self.customers[call.host].update(map(script_of, addresses))
        watched = self._named_scripts().union(*self.customers.values())
        self.truth = Truth(self.tree, self.world.network, watched, seeds)
        self._purses_on = defaultdict(list)
        for purse in self.purses:
            self._purses_on[purse.wallet.host].append(purse)
        # Every attempt at each order, in whichever copy of its wallet.
        self.attempts: dict[str, list[Call]] = defaultdict(list)
        for call in self.calls:
            self._file(call)
        for event in of(Event):
            if owner := self._purse(event.host, event.opened, event.got):
                owner.events.append(event)

    def answers(self, route: str) -> Iterator[Call]:
        return (call for call in self.calls if call.ok and call.route == route)

    def upgraded(self, host: str | None) -> float:
        return max((mark.at for mark in self._upgrades if mark.host in (None, host)), default=-inf)

    def held(self, purse: Purse, link: Link) -> Holdings:
        return self.truth.states[link].wallets[purse.wallet.words]

    def signed_elsewhere(self, order: Call) -> set[str]:
        """The txids that other copies had given for an order's key before this attempt."""
        others = (call for call in self.attempts[order.key or ""] if call.ok and call.elsewhere)
        items = (item for call in others if call.got < order.sent for item in placed_items(call))
        return {item["txid"] for item in items if item["txid"]}

    def purse_of(self, call: Call) -> Purse | None:
        return self._purse(call.host, call.sent, call.got)

    def is_lone_trader(self, purse: Purse) -> bool:
        """Whether it is the original, and no copy of it has been given an order."""
        copies = (p for p in self.purses if p is not purse and p.wallet.words == purse.wallet.words)
        return purse.is_original and not any(call.key for p in copies for call in p.calls)

    def last_purses(self) -> list[Purse]:
        return [purses[-1] for purses in self._purses_on.values() if purses]

    def pooled_throughout(self, since: float, until: float) -> set[str]:
        """The txids that the miner's mempool held at each look from before a span to after it."""
        first = bisect_right(self._mempools, since, key=lambda mempool: mempool.at) - 1
        last = bisect_left(self._mempools, until, key=lambda mempool: mempool.at)
        if first < 0 or last == len(self._mempools):
            return set()
        return set.intersection(*(set(look.txids) for look in self._mempools[first : last + 1]))

    def confirmations(self) -> Iterator[tuple[Call, Link]]:
        """Every reply that only a synced node gives, with its block."""
        for call in self.calls:
            if is_confirmation(call) and (link := self.tree.find(call.reply["block"])):
                yield call, link

    def _named_scripts(self) -> set[bytes]:
        addresses = set()
        for call in self.calls:
            if found := figures(call):
                addresses |= set(found["balances"])
            elif call.route == "/v1/wallet/send" and call.key:
                addresses.add(call.body["to"])
            elif call.ok and call.route == "/v1/wallet/receive":
                addresses |= {call.reply["token_address"], call.reply["coin_address"]}
            elif call.route == LIST:
                addresses |= {payee["to"] for payee in call.body["payees"]}
        return set(map(script_of, addresses))

    def _purse(self, host: str, since: float, until: float) -> Purse | None:
        """The wallet that the host had all through a span."""
        begun = [purse for purse in self._purses_on[host] if purse.wallet.at <= until]
        return begun[-1] if begun and begun[-1].wallet.at <= since else None

    def _file(self, call: Call) -> None:
        if not (purse := self.purse_of(call)):
            return
        purse.calls.append(call)
        if call.key:
            self.attempts[call.key].append(call)
            if not call.elsewhere:
                purse.orders[call.key].append(call)
        if is_whole_history(call) and (tip := self.tree.find(call.reply["block"])):
            items = {item["id"]: item for item in call.reply["items"]}
            orders = {n: items.pop(n) for n in list(items) if items[n]["kind"] == "order"}
            purse.views.append(View(call, tip, self.held(purse, tip), items, orders))


def figures(call: Call) -> Json:
    """The balances in a reply, confirmed or not."""
    if call.route != "/v1/balances" or not isinstance(call.reply, dict):
        return None
    return call.reply if "balances" in call.reply else call.reply.get("last_verified")


def is_confirmation(call: Call) -> bool:
    return call.ok and (
        call.route in ("/v1/balances", "/v1/wallet/balance")
        or (call.route == "/v1/status" and call.reply["state"] == "synced")
    )


def asks_whole_history(call: Call) -> bool:
    is_part = "open=" in call.path or call.path.startswith(PAGE)
    return call.route == "/v1/wallet/history" and not is_part


def is_whole_history(call: Call) -> bool:
    return call.ok and asks_whole_history(call) and call.reply["next"] is None


def is_limit_order(call: Call) -> bool:
    return isinstance(call.body, dict) and "rest" in call.body


def placed_items(call: Call) -> list[Json]:
    """The history's items that an order's reply names.

    A limit order gains parts after its reply, so it has rules of its own.
    """
    if call.reply.get("order"):
        return []
    if "fills" in call.reply:
        return [fill["item"] for fill in call.reply["fills"]]
    items: list[Json] = call.reply.get("items", [call.reply])
    return items
