"""One maker with many takers, and a book with many rows."""

import asyncio
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from functools import partial

from ...record import Json, Upgraded
from ..chain import LIGHT
from ..owner import Owner
from ..process import StuckError
from ..setting import Setting
from ..stage import Stage, must
from ..trader import Order, Trader
from ..watch import HISTORY, balances_route
from .run import Run

_STOCK = 60_000
_RATES = (1000, 1200)
_TAKERS = 8
# docs/spec/market.md promises this many swaps in the block that splits a single output.
_FIRST_BLOCK = 20
_BLOCK_S = 6
_BOOK = "/v1/market/book?limit=500"
# More than the 64 that come in the first round trip.
_OFFERS = 90
_BATCH = 15
_RUSHES = 10
_LADDER = "/v1/market/quotes/ladder"
_RUNGS = 64

_Step = Callable[[], Awaitable[object]]


class _Market:
    """A maker with a single deposit and a live quote, and takers with a few outputs each."""

    def __init__(self, stage: Stage, name: str, side: str, takers_coins: int = 4) -> None:
        self._stage, self._name, self._side, self._takers_coins = stage, name, side, takers_coins
        self._dice = stage.world.dice(f"market {name}")

    async def open(self, amount: int, *, hooked: bool = False) -> None:
        stage, name, sells = self._stage, self._name, self._side == "sell"
        owners = await asyncio.gather(
            stage.guest_wallet(name, tokens=[_STOCK] * sells, coins=1, hooked=hooked),
            *(
                stage.guest_wallet(
                    f"{name}-t{n}",
                    tokens=[] if sells else [1000] * 4,
                    coins=self._takers_coins,
                    hooked=n % 2 == 1,
                )
                for n in range(_TAKERS)
            ),
        )
        for owner in owners:
            await stage.await_synced(owner.host, has_wallet=True)
        await stage.await_service()
        self.maker, *self.takers = (Trader(o, stage.chain, forgetful=False) for o in owners)
        # A node refuses a listing until it has heard the book.
        await must("the maker to know the book", partial(knows_the_book, self.maker.owner))
        await self._post(amount)
        for taker in self.takers:
            await must("the quote to be listed", partial(_sees_a_quote, taker.owner, sells))

    async def _post(self, amount: int) -> None:
        terms = {"side": self._side, "tokens": str(amount), "price": str(amount * _RATES[0])}
        quote = await self.maker.owner.order("/v1/market/quotes", terms | {"seconds": 3600})
        self._quote = quote["id"]

    async def take(self, taker: Trader) -> int:
        """Gives the number of swaps that the order made. Half of the limits bar some prices."""
        tokens = self._dice.randint(5, 60)
        verb, limits = ("buy", (1150, 1300)) if self._side == "sell" else ("sell", (1050, 900))
        body = {"tokens": str(tokens), "limit": str(tokens * self._dice.choice(limits))}
        call = await taker.place(Order(f"/v1/market/{verb}", body))
        return sum(f["item"]["state"] == "pending" for f in call.reply["fills"]) if call.ok else 0

    async def list_lots(self) -> None:
        """Another seller undercuts the quote with lots of three sizes, for takers to race for."""
        seller = await self._stage.guest_wallet(f"{self._name}-seller", tokens=[_STOCK])
        for _ in range(_OFFERS // _BATCH):
            async with self._stage.chain.turn:
                for _ in range(_BATCH):
                    tokens = self._dice.choice([20, 40, 60])
                    price = tokens * self._dice.randint(900, 990)
                    terms = {"tokens": str(tokens), "price": str(price)}
                    await seller.order("/v1/wallet/sell", terms)
                await self._stage.mine_for(seller)

    async def rush(self) -> None:
        """All takers order the same amount at the same moment."""
        body = {"tokens": "60", "limit": str(60 * self._dice.choice([960, 1000]))}
        await asyncio.gather(*(t.place(Order("/v1/market/buy", body)) for t in self.takers))

    async def reprice(self) -> None:
        body = {"price": str(self._dice.randint(*_RATES)), "per": "1"}
        await self.maker.place(Order(f"/v1/market/quotes/{self._quote}/change", body))

    async def withdraw(self) -> None:
        """The history is read at once, so that any later fill shows."""
        await self.maker.owner.unlock()
        await self.maker.place(Order("/v1/market/quotes/withdraw", {}))
        await self.maker.owner.client.call(HISTORY)

    async def mine(self) -> None:
        """A third of the blocks reorganise, and half of those leave the displaced swaps waiting."""
        await asyncio.sleep(_BLOCK_S)
        depth = self._dice.choice([0, 0, 0, 0, 0, 0, 1, 2, 6])
        mempool = not depth or self._dice.random() < 0.5
        await self._stage.chain.mine(depth + 1, LIGHT, replace=depth, mempool=mempool)

    async def kill_someone(self) -> None:
        await asyncio.sleep(self._dice.uniform(1, 5))
        owner = self._dice.choice([self.maker] * 4 + self.takers).owner
        async with owner.host.turn:
            await owner.host.stop(self._stage.faults.any_ending(owner.host))
            await owner.host.start()
            await owner.unlock()
            await owner.client.call("/v1/market/quotes/resume", {"allow_crossing": True})

    @asynccontextmanager
    async def in_full_swing(self, *more: _Step) -> AsyncIterator[None]:
        """All takers trade without rest, while the price changes twice a second."""
        closing = asyncio.Event()

        async def repeat(step: _Step) -> None:
            while not closing.is_set():
                await step()
                await asyncio.sleep(self._dice.uniform(0.2, 0.8))

        steps: list[_Step] = [self.reprice, self.mine, *more]
        steps += [partial(self.take, taker) for taker in self.takers]
        async with self._stage.chain.turn, asyncio.TaskGroup() as tasks:
            for step in steps:
                tasks.create_task(repeat(step))
            yield
            closing.set()


class _Ladder(_Market):
    """The maker bids with a ladder, and its takers begin with no base coin."""

    def __init__(self, stage: Stage, name: str) -> None:
        super().__init__(stage, name, "buy", takers_coins=0)

    async def _post(self, amount: int) -> None:
        self._size = amount // _RUNGS
        await self.maker.owner.order(_LADDER, self._ladder())

    async def reprice(self) -> None:
        await self.maker.place(Order(_LADDER, self._ladder()))

    def _ladder(self) -> Json:
        best = self._dice.randint(*_RATES)
        prices = (self._size * (best - step) for step in range(_RUNGS))
        return {
            "quotes": [
                {"side": "buy", "tokens": str(self._size), "price": str(price)} for price in prices
            ]
        }


async def knows_the_book(owner: Owner) -> bool:
    book = await owner.client.call(_BOOK)
    return book.ok and book.reply["complete"]


async def _sees_a_quote(owner: Owner, is_ask: bool) -> bool:
    book = await owner.client.call(_BOOK)
    return book.ok and any(
        row["kind"] == "live" for row in book.reply["asks" if is_ask else "bids"]
    )


async def maker_serves_a_crowd(stage: Stage) -> None:
    """Twenty swaps come from one deposit in one block. Then a crowd buys, until a withdrawal."""
    market = _Market(stage, "calm", "sell")
    await market.open(_STOCK)
    async with stage.chain.turn:
        swaps = 0
        for turn in range(_FIRST_BLOCK):
            swaps += await market.take(market.takers[turn % _TAKERS])
    async with market.in_full_swing():
        await asyncio.sleep(60)
        await market.withdraw()
        await asyncio.sleep(5)
    if swaps < _FIRST_BLOCK:
        raise StuckError(f"one deposit served {swaps} takers in its first block")


async def maker_and_takers_are_killed(stage: Stage) -> None:
    """The same crowd, with kills and power cuts on both sides, and a quote that runs out."""
    market = _Market(stage, "rough", "sell")
    await market.open(12_000, hooked=True)
    async with market.in_full_swing(market.kill_someone):
        await asyncio.sleep(90)
    await market.withdraw()


async def maker_bids(stage: Stage) -> None:
    """A maker with one coin and no tokens buys from a crowd. Halfway through, the kills begin."""
    market = _Market(stage, "bidder", "buy")
    await market.open(20_000)
    async with market.in_full_swing():
        await asyncio.sleep(40)
    async with market.in_full_swing(market.kill_someone):
        await asyncio.sleep(40)
    await market.withdraw()


async def holders_sell_down_a_ladder(stage: Stage) -> None:
    """Holders with no coin sell to 64 bids that move twice a second, under kills and forks."""
    market = _Ladder(stage, "ladder")
    await market.open(40 * _RUNGS)
    async with market.in_full_swing():
        await asyncio.sleep(30)
    async with market.in_full_swing(market.kill_someone):
        await asyncio.sleep(40)
    await market.withdraw()


async def buyers_race_for_lots(stage: Stage) -> None:
    """Eight buyers order at once, again and again, under kills and reorganisations."""
    market = _Market(stage, "raced", "sell")
    await market.open(_STOCK)
    await market.list_lots()
    async with stage.chain.turn:
        for _ in range(_RUSHES):
            await asyncio.gather(market.rush(), market.mine(), market.kill_someone())
    await market.withdraw()


async def straggler_must_upgrade(stage: Stage) -> None:
    """A seller stays on the older build, if there is one. It confirms nothing until it upgrades."""
    owner = await stage.guest_wallet("straggler", tokens=[1000])
    host, older = owner.host, stage.world.binary
    await owner.order("/v1/wallet/sell", {"tokens": "10", "price": "50000"})
    await stage.mine_for(owner)
    await host.stop("stop")
    # An older build refuses a network file with signatures.
    host.release = stage.world.copy_release("stragglers-release")
    await stage.upgrade()
    if stage.world.binary != older:
        async with host.turn:
            host.older_binary = older
            try:
                await host.start()
                await _must_ask_for_an_upgrade(owner)
            finally:
                await host.stop("kill")
                host.older_binary = None
                stage.world.recorder.add(Upgraded(time.time(), host.name))
    await host.start()
    await stage.await_synced(host, has_wallet=True)


async def _must_ask_for_an_upgrade(owner: Owner) -> None:
    async def says_so() -> bool:
        return (await owner.client.call(balances_route(owner.host))).code == "upgrade"

    await must("the older build to say `upgrade`", says_so)
    await owner.unlock()
    for _ in range(10):
        sale = await owner.attempt("/v1/wallet/sell", {"tokens": "10", "price": "50000"})
        if sale.code != "unsynced" or not await says_so():
            raise StuckError(f"the older build did not keep to `upgrade`: {sale.reply}")
        await asyncio.sleep(2)


async def book_is_fetched(stage: Stage) -> None:
    """New nodes take their first look at 90 offers, beside two relays that pass on none."""
    chain, dice = stage.chain, stage.world.dice("book")
    seller = await stage.guest_wallet("seller", tokens=[100_000])
    for _ in range(_OFFERS // _BATCH):
        async with chain.turn:
            for _ in range(_BATCH):
                terms: Json = {"tokens": "10", "price": str(dice.randint(10_000, 90_000))}
                await seller.order("/v1/wallet/sell", terms)
            await stage.mine_for(seller)
    await stage.await_service()

    async def look(number: int) -> None:
        await asyncio.sleep(3 * number)
        reader = await stage.guest_wallet(f"reader{number}", coins=0)
        for _ in range(3):
            for relay in stage.fleet.lying_relays:
                relay.lie(["drop-swaps"])
            has_it_all = partial(knows_the_book, reader)
            await must(f"{reader.host.name} to know the whole book", has_it_all)
            for _ in range(10):
                await has_it_all()
                await asyncio.sleep(1)
            async with reader.host.turn:
                await reader.host.stop("kill")
                await reader.host.start()

    await asyncio.gather(*map(look, range(8)))


MAKER = Run(
    "maker",
    Setting(nodes=9, traders=0, copyists=0, guests=3 * (_TAKERS + 1), rough_mining=False),
    [maker_serves_a_crowd, maker_and_takers_are_killed, maker_bids],
)
RACES = Run(
    "races",
    Setting(
        nodes=9, traders=0, copyists=0, guests=_TAKERS + 2, providers_fail=True, rough_mining=False
    ),
    [buyers_race_for_lots],
)
LADDER = Run(
    "ladder",
    Setting(nodes=9, traders=0, copyists=0, guests=_TAKERS + 1, rough_mining=False),
    [holders_sell_down_a_ladder],
)
BOOK = Run(
    "book",
    Setting(traders=0, copyists=0, rough_mining=False, acts_upgrade=True),
    [straggler_must_upgrade, book_is_fetched],
)
