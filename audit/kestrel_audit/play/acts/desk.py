"""A desk's orders: limit orders in a still book, a long list, an outside signer, and deposits."""

import asyncio
import re
from functools import partial

from ...address import script_of
from ...record import FEED, Json
from ..chain import LIGHT
from ..client import Client
from ..host import Host
from ..owner import Owner
from ..process import StuckError, spawn
from ..setting import Setting
from ..stage import Stage, must
from .makers import knows_the_book
from .run import Run

_BOOK = "/v1/market/book"
_LOT_PRICES = [130_000, 100_000, 120_000, 110_000, 140_000]
# The judge gives a cut a second to act.
_CUT_S = 1.1
_CUSTOMERS = 2000
_BID = {"side": "buy", "tokens": "200", "price": "160000", "fee_budget": "0"}


async def orders_meet_a_still_book(stage: Stage) -> None:
    """A trader tries listings that cross the book, and then trades. It is killed after each."""
    maker, trader = await asyncio.gather(
        *(stage.guest_wallet(name, tokens=[2000]) for name in ("dealer", "client"))
    )
    await stage.await_synced(maker.host, has_wallet=True)

    async def sees_both_sides() -> bool:
        book = await trader.client.call(_BOOK)
        return book.ok and all(book.reply[field] for field in ("complete", "asks", "bids"))

    orders: list[tuple[str, Json]] = [
        ("/v1/wallet/sell", {"tokens": "100", "price": "40000"}),
        ("/v1/market/quotes", {"side": "buy", "tokens": "100", "price": "200000"}),
        ("/v1/wallet/sell", {"tokens": "100", "price": "300000"}),
        ("/v1/market/buy", {"tokens": "200", "limit": "300000"}),
        ("/v1/market/sell", {"tokens": "400", "limit": "800000", "rest": {"seconds": 36_000}}),
        ("/v1/market/buy", {"tokens": "300", "limit": "375000", "rest": {}}),
    ]
    async with stage.chain.turn:
        for price in _LOT_PRICES:
            await maker.order("/v1/wallet/sell", {"tokens": "100", "price": str(price)})
        await stage.mine_for(maker, trader)
        await maker.order("/v1/market/quotes", _BID)
        for path, asked in orders:
            await must("the book", sees_both_sides)
            body, _ = await trader.agree(path, asked) if "rest" in asked else (asked, None)
            await trader.client.call(_BOOK)
            await trader.attempt(path, body)
            await trader.client.call(_BOOK)
            await _crash(stage, trader.host)
            await trader.unlock()
    await stage.mine_for(maker, trader)


async def line_is_cut_before_a_swap(stage: Stage) -> None:
    """A node that has only just lost its line, and so may read synced, is asked to trade."""
    trader = await stage.guest_wallet("stranded", tokens=[1000], hooked=True)
    orders: list[tuple[str, Json]] = [
        ("/v1/wallet/sell", {"tokens": "100", "price": "900000"}),
        ("/v1/market/buy", {"tokens": "100", "limit": "900000"}),
        ("/v1/market/sell", {"tokens": "100", "limit": "1000"}),
    ]
    await must("the book", partial(knows_the_book, trader))
    await trader.client.call("/v1/wallet/only-copy", {}, expect="ok")
    trader.host.cut(stage.fleet.listeners, [])
    await asyncio.sleep(_CUT_S)
    await asyncio.gather(*(trader.attempt(path, body) for path, body in orders))
    trader.host.heal()
    await stage.mine_for(trader)


async def long_list_is_cut_short(stage: Stage) -> None:
    """The payer is killed during a list, and repeats its key before and after a fork."""
    payer = await stage.guest_wallet("employer", tokens=[5000])
    payees = [{"to": payer.a_stranger("kst"), "amount": str(n + 1)} for n in range(40)]
    payees += [{"to": payer.a_stranger("bcrt"), "amount": str(1000 + n)} for n in range(40)]
    path, body = "/v1/wallet/send-many", {"payees": payees}
    key = await payer.key_for(path, body, previewed=True)
    pay = partial(payer.client.call, path, body, key=key)
    async with stage.chain.turn:
        first = stage.tasks.create_task(pay())
        await asyncio.sleep(stage.world.dice("list").uniform(0, 0.05))
        await _crash(stage, payer.host)
        await first
        await payer.unlock()
        await pay(expect="ok")
        await stage.mine_for(payer)
        await _fork(stage, payer)
        await pay()
    await stage.mine_for(payer)


async def two_keys_name_one_coin(stage: Stage) -> None:
    """A wallet with one coin previews two payments before it places either."""
    payer = await stage.guest_wallet("hasty", coins=1)
    path = "/v1/wallet/send"
    bodies = [{"to": payer.a_stranger("bcrt"), "amount": "10000"} for _ in range(2)]
    async with stage.chain.turn:
        keys = [await payer.key_for(path, body, previewed=True) for body in bodies]
        for body, key, outcome in zip(bodies, keys, ("ok", "key_undecided"), strict=True):
            await payer.client.call(path, body, key=key, expect=outcome)
    await stage.mine_for(payer)


async def signer_is_outside(stage: Stage) -> None:
    """A watch-only node is killed while the signer has an order, and again once it is signed."""
    host = stage.guest("watcher")
    client, keys = Client(host), str(stage.world.work / "cold.keys")
    await host.start()
    await stage.await_synced(host)
    await _signer(stage, "create", keys, "--no-passphrase")
    descriptors = await _signer(stage, "descriptors", "--keys", keys)
    await client.call("/v1/wallet/watch", {"descriptors": descriptors}, expect="ok")
    await stage.await_synced(host, has_wallet=True)
    own = (await client.call("/v1/wallet/receive", {})).reply
    await stage.chain.pay(own["coin_script"], sats=50_000_000)
    await stage.chain.pay(own["token_script"], tokens=1000)
    await stage.chain.mine(10)
    orders: list[tuple[str, Json]] = [
        ("/v1/wallet/outputs/split", {"asset": "coin", "parts": 3}),
        ("/v1/wallet/sell", {"tokens": "100", "price": "900000", "seconds": 36_000}),
    ]
    for path, body in orders:
        async with stage.chain.turn:
            await stage.await_synced(host, has_wallet=True)
            preview = await client.call(path, body | {"dry_run": True}, expect="ok")
            order = await client.call(path, body, key=preview.reply.get("key"))
            if "psbts" not in order.reply:
                raise StuckError(f"{path} gave no PSBTs: {order.reply}")
            await _crash(stage, host)
            await client.call(path, body, key=order.key)
            psbts = "\n".join(order.reply["psbts"])
            text = await _signer(stage, "sign", "--keys", keys, "--yes", "-", given=psbts)
            signed = {"psbts": re.findall(r"cHNidP8[\w+/=]+", text)}
            for _ in range(2):
                await client.call("/v1/wallet/signed", signed, expect="ok")
                await _crash(stage, host)
            await stage.chain.mine()


async def customers_pay_a_desk(stage: Stage) -> None:
    """Deposit addresses are paid and swept, under forks, kills, power cuts and one restore."""
    host, dice = stage.guest("cashier", hooked=True), stage.world.dice("customers")
    client, chain = Client(host), stage.chain
    await host.start()
    await stage.await_synced(host)
    words = (await client.call("/v1/wallet", {"passphrase": ""}, expect="ok")).reply["words"]
    await chain.pay((await client.call("/v1/wallet/receive", {})).reply["coin_script"], sats=10**7)
    asked = {"customers": [{"index": n} for n in dice.sample(range(_CUSTOMERS), 20)]}

    async def open_desk() -> Json:
        await stage.await_synced(host, has_wallet=True)
        await client.call(f"{FEED}/open", {"count": _CUSTOMERS}, expect="ok")
        await stage.await_synced(host, has_wallet=True)
        return (await client.call(f"{FEED}/addresses", asked, expect="ok")).reply["customers"]

    customers = await open_desk()
    stage.hire_clerk(host)
    for turn in range(1, 31):
        async with chain.turn:
            for customer in dice.sample(customers, 3):
                coin, token = (script_of(customer[f"{k}_address"]).hex() for k in ("coin", "token"))
                await chain.pay(coin, sats=dice.randint(10_000, 10**6))
                await chain.pay(token, tokens=dice.randint(1, 500))
            await chain.mine(dice.choice([1, 1, 7, 20]), LIGHT)
            await stage.await_synced(host, has_wallet=True)
            if turn % 6 == 0:
                preview = await client.call(f"{FEED}/sweep", {"dry_run": True})
                if preview.ok:
                    await client.call(f"{FEED}/sweep", {}, key=preview.reply["key"])
            await asyncio.sleep(1)
            if turn % 3 == 0:
                depth = dice.choice([1, 3, 8])
                await chain.mine(depth + 1, LIGHT, replace=depth, mempool=dice.random() < 0.5)
            async with host.turn:
                if turn % 4 == 0:
                    await host.stop(dice.choice(["kill", "power_cut"]))
                    await host.start()
                elif turn == 21:
                    await host.stop("kill")
                    for file in host.folder.glob("wallet*"):
                        file.unlink()
                    await host.start()
                    restore = {"words": words, "passphrase": ""}
                    await client.call("/v1/wallet/restore", restore, expect="ok")
                    await open_desk()
    await stage.await_synced(host, has_wallet=True)


async def _crash(stage: Stage, host: Host) -> None:
    async with host.turn:
        await host.stop("kill")
        await host.start()
    await stage.await_synced(host, has_wallet=True)


async def _fork(stage: Stage, owner: Owner) -> None:
    await stage.chain.mine(2, LIGHT, replace=1, mempool=False)
    await stage.await_synced(owner.host, has_wallet=True)


async def _signer(stage: Stage, *args: str, given: str = "") -> str:
    world = stage.world
    words = ["signer", *args, f"--network={world.network_file}"]
    process = await spawn(world.binary, words, world.logs / "commands.log", capture=True)
    output, _ = await process.communicate(given.encode())
    if process.returncode:
        raise StuckError(f"`signer {args[0]}` failed")
    return output.decode()


DESK = Run(
    "desk",
    Setting(nodes=8, traders=0, copyists=0, guests=7, rough_mining=False),
    [
        orders_meet_a_still_book,
        line_is_cut_before_a_swap,
        long_list_is_cut_short,
        two_keys_name_one_coin,
        signer_is_outside,
        customers_pay_a_desk,
    ],
)
