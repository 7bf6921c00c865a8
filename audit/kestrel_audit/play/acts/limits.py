"""Wallets with one limit order each, and an offer that ends while its seller is away."""

import asyncio
import time
from functools import partial

from ...record import Json
from ..chain import LIGHT
from ..process import StuckError
from ..setting import Setting
from ..stage import Stage, must
from ..trader import Order, Trader
from .makers import knows_the_book
from .run import Run

_AMOUNT = 600
# Each wallet's side, its limit for one token, and its rest. Later ones cross earlier ones.
_ORDERS: list[tuple[str, int, Json]] = [
    ("sell", 1000, {"kind": "standing", "lots": 8}),
    ("sell", 1050, {"kind": "live"}),
    ("buy", 900, {}),
    ("buy", 1020, {}),
    ("buy", 1020, {}),
    ("sell", 890, {"kind": "standing", "lots": 6}),
    ("sell", 1000, {"kind": "live"}),
]
_FIRST = 3
_ROUNDS = 14


async def limit_orders_meet(stage: Stage) -> None:
    """Orders trade with each other and with two takers, under kills, old folders and forks."""
    dice = stage.world.dice("limit orders")
    owners = await asyncio.gather(
        *(
            stage.guest_wallet(f"limit{n}", tokens=[1000] * 3, hooked=n % 2 == 1)
            for n in range(len(_ORDERS) + 2)
        )
    )
    await stage.await_service()
    for owner in owners:
        await must("the book", partial(knows_the_book, owner))
    traders = [Trader(owner, stage.chain, forgetful=False) for owner in owners]
    limiters, takers = traders[:-2], traders[-2:]

    async def place(number: int) -> None:
        side, each, rest = _ORDERS[number]
        body = {"tokens": str(_AMOUNT), "limit": str(_AMOUNT * each), "rest": rest}
        if number % 2 == 0:
            body, _ = await limiters[number].owner.agree(f"/v1/market/{side}", body)
        await limiters[number].place(Order(f"/v1/market/{side}", body))

    async def take(taker: Trader) -> None:
        (side, each), tokens = dice.choice([("buy", 1100), ("sell", 800)]), dice.randint(20, 110)
        body = {"tokens": str(tokens), "limit": str(tokens * each)}
        await taker.place(Order(f"/v1/market/{side}", body))

    async def upset(trader: Trader) -> None:
        await asyncio.sleep(dice.uniform(0, 1))
        async with trader.owner.host.turn:
            await trader.owner.host.stop(stage.faults.any_ending(trader.owner.host))
            await trader.owner.host.start()

    async def resume(trader: Trader) -> None:
        await trader.owner.unlock()
        await trader.owner.client.call("/v1/market/quotes/resume", {"allow_crossing": True})
        await trader.repeat_all()
        await trader.repeat_lost()

    async with stage.chain.turn:
        await asyncio.gather(*map(place, range(_FIRST)))
        await stage.mine_for(*owners)
        await asyncio.gather(*map(place, range(_FIRST, len(_ORDERS))), upset(limiters[_FIRST]))
        await asyncio.gather(*(trader.owner.back_up() for trader in limiters))
        for turn in range(_ROUNDS):
            await asyncio.gather(*map(resume, limiters))
            await asyncio.sleep(2)
            await asyncio.gather(*map(take, takers), upset(dice.choice(limiters)))
            if turn % 5 == 4:
                await dice.choice(limiters).lose_wallet()
            depth = dice.choice([0, 0, 0, 1, 2])
            await stage.chain.mine(depth + 1, LIGHT, replace=depth, mempool=dice.random() < 0.8)
    for trader in limiters:
        await stage.await_synced(trader.owner.host, has_wallet=True)
        await trader.owner.unlock()
        history = await trader.owner.client.call("/v1/wallet/history?open=true&fold=true")
        for item in history.reply["items"]:
            if item["order"]:
                await trader.place(Order(f"/v1/wallet/history/{item['id']}/cancel", {}))


async def offer_ends_while_its_seller_is_away(stage: Stage) -> None:
    """Every provider is also killed once, between the seller's leaving and the offer's end."""
    seller = await stage.guest_wallet("absentee", tokens=[1000])
    item = await seller.order("/v1/wallet/sell", {"tokens": "10", "price": "900000", "seconds": 30})

    async def is_held() -> bool:
        call = await seller.client.call(f"/v1/wallet/history/{item['id']}")
        return call.ok and call.reply["offer"]["end_held_by"] > len(stage.fleet.providers) / 2

    async def has_ended() -> bool:
        txid, vout = item["offer"]["outpoint"].split(":")
        await stage.chain.mine(load=LIGHT)
        await asyncio.sleep(1)
        return await stage.chain.main.call("gettxout", txid, int(vout)) is None

    await must("most providers to hold the offer's ending", is_held)
    await seller.host.stop("kill")
    for provider in stage.fleet.providers:
        async with provider.turn:
            await provider.stop("kill")
            await provider.start()
    await must("a provider to end the offer", has_ended)
    if time.time() < item["offer"]["ends"]:
        raise StuckError("the offer ended early")
    await seller.host.start()


LIMITS = Run(
    "limits",
    Setting(nodes=9, traders=0, copyists=0, guests=len(_ORDERS) + 3, rough_mining=False),
    [limit_orders_meet, offer_ends_while_its_seller_is_away],
)
