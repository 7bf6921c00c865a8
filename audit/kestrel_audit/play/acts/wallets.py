"""Copies of a wallet that have missed what another copy did, and keys that they might not know."""

import asyncio

from ...keys import RING_KEYS
from ...record import Json
from ..chain import EMPTY
from ..owner import Owner
from ..setting import Setting
from ..stage import Stage, must
from ..trader import Order, Trader
from .run import Run

# A wallet chains at most 20 unconfirmed transactions.
_BATCH = 15
_RACES = 60
_WATCH_S = 25
_UNPAID_ADDRESSES = 15


async def payments_are_undone(stage: Stage) -> None:
    """One laptop is off while the other makes 45 payments, which a reorganisation removes.

    The payment after those leaves all tokens on a key that lies 45 past any that the chain shows.
    """
    chain = stage.chain
    first = await stage.guest_wallet("first", tokens=[100_000], coins=1)
    payer = await stage.guest_wallet("payer", tokens=[5000])
    second = stage.guest_owner("second")
    second.words = first.words
    await second.restore("words")
    await must("the second laptop's search", second.has_searched)
    await second.unlock()
    await first.host.stop("stop")
    async with chain.turn:
        fork = await chain.height()
        await stage.await_synced(payer.host, has_wallet=True)
        receipt = await payer.pay((await second.addresses())["token_address"], 1000)
        await stage.mine_for(second)
        for _ in range(3):
            for _ in range(_BATCH):
                await second.pay_a_stranger(1)
            await stage.mine_for(second)
        depth = await chain.height() - fork
        await chain.mine(depth + 1, replace=depth, mempool=False)
        await stage.await_synced(payer.host, has_wallet=True)
        # The cancellation has to outbid the receipt and all that descends from it.
        await payer.order(f"/v1/wallet/history/{receipt['id']}/cancel", {"fee_rate": 1500})
        await stage.mine_for(second)
        await second.give_up_open_items()
        await stage.mine_for(second)
        await second.pay_a_stranger(1)
        await stage.mine_for(second)
        await chain.mine(10)
    await stage.upgrade()
    await first.come_back()
    await asyncio.sleep(_WATCH_S)
    await _trade(stage, first, second)


async def copies_race_for_keys(stage: Stage) -> None:
    """Two copies of a wallet run at once. Each key goes to both at one moment, and later again."""
    await stage.upgrade()
    dice = stage.world.dice("racing copies")
    left = await stage.guest_wallet("left", tokens=[20_000] * 3)
    right = stage.guest_owner("right")
    right.words = left.words
    await right.restore("words")
    await must("the second copy's search", right.has_searched)
    await left.host.stop("stop")
    await left.come_back()
    sent: list[tuple[Owner, Order]] = []

    async def send(first: Owner, order: Order) -> None:
        await asyncio.gather(
            *(
                copy.client.call(order.path, order.body, key=order.key, elsewhere=copy is not first)
                for copy in (left, right)
            )
        )

    for _ in range(_RACES):
        await asyncio.gather(left.unlock(), right.unlock())
        first, tokens = dice.choice([left, right]), dice.randint(20, 400)
        orders: list[tuple[str, Json]] = [
            ("/v1/wallet/send", {"to": first.a_stranger("kst"), "amount": str(tokens)}),
            ("/v1/wallet/send", {"to": first.a_stranger("bcrt"), "amount": str(tokens * 1000)}),
            ("/v1/wallet/sell", {"tokens": str(tokens), "price": str(tokens * 1100)}),
            ("/v1/market/buy", {"tokens": str(tokens), "limit": str(tokens * 1300)}),
            ("/v1/market/sell", {"tokens": str(tokens), "limit": str(tokens * 750)}),
        ]
        path, body = dice.choice(orders)
        preview = await first.client.call(path, body | {"dry_run": True})
        if preview.ok:
            sent.append((first, Order(path, body, key=preview.reply["key"])))
            await send(*sent[-1])
        await asyncio.sleep(dice.uniform(0, 2))
        if sent:
            await send(*dice.choice(sent))
    for first, order in sent:
        await send(first, order)


async def addresses_outlast_the_ring(stage: Stage) -> None:
    """A merchant hands out more addresses than a ring has. An older build goes on past it."""
    merchant = await stage.guest_wallet("merchant")
    for number in range(1, RING_KEYS + 80):
        addresses = await merchant.addresses(fresh=True)
        if addresses is None and number > RING_KEYS:
            # No address goes to a second payer.
            break
        # A wallet hands out only so many addresses past the last that it has seen paid.
        if number % _UNPAID_ADDRESSES == 0:
            await stage.chain.pay(addresses["coin_script"], sats=100_000)
            await stage.chain.pay(addresses["token_script"], tokens=number)
            await stage.chain.mine()
            await stage.await_synced(merchant.host, has_wallet=True)
    await stage.chain.mine(10)
    await stage.await_synced(merchant.host, has_wallet=True)
    await stage.upgrade()
    copy = stage.guest_owner("copy")
    copy.words = merchant.words
    await copy.restore("late_words")
    await merchant.unlock()

    async def has_migrated() -> bool:
        balance = await merchant.client.call("/v1/wallet/balance")
        if balance.ok and balance.reply.get("outside_ring"):
            await merchant.attempt("/v1/wallet/migrate", {})
        return balance.ok and not balance.reply.get("outside_ring")

    await must("the merchant's outputs to move into the ring", has_migrated)
    await copy.restore("words")
    await _trade(stage, merchant)


async def _trade(stage: Stage, *owners: Owner) -> None:
    """The copies trade in turn, as the manual advises."""
    for trader in [Trader(owner, stage.chain, forgetful=False) for owner in owners] * 2:
        trader.others = stage.traders
        closing = asyncio.Event()
        asyncio.get_running_loop().call_later(8, closing.set)
        await trader.trade(closing)


async def old_folder_returns(stage: Stage) -> None:
    """A folder from before 60 swaps and 2,700 blocks is put back, and then with a newer release."""
    chain = stage.chain
    seller = await stage.guest_wallet("seller", tokens=[100_000])
    dealer = await stage.guest_wallet("dealer", coins=_BATCH)
    await seller.back_up()
    await seller.unlock()
    for _ in range(4):
        async with chain.turn:
            await stage.mine_for(seller, dealer)
            terms = {"tokens": "10", "price": "90000"}
            offers = [await seller.order("/v1/wallet/sell", terms) for _ in range(_BATCH)]
            await stage.mine_for(seller, dealer)
            for offer in offers:
                # Another trader may have been quicker.
                await dealer.attempt("/v1/wallet/take", {"offer": offer["offer"]["text"]})
            await stage.mine_for(seller, dealer)
            await chain.mine(675, EMPTY)
        await stage.await_synced(seller.host, has_wallet=True)
    await stage.upgrade()
    await seller.restore("old_folder")
    await asyncio.sleep(_WATCH_S)
    seller.host.release = await stage.build_release("newer")
    await seller.restore("old_folder")
    await asyncio.sleep(_WATCH_S)
    await _trade(stage, seller)


TWINS = Run("twins", Setting(acts_upgrade=True), [payments_are_undone, copies_race_for_keys])
RING = Run("ring", Setting(acts_upgrade=True), [addresses_outlast_the_ring])
OLD_FOLDERS = Run("old_folders", Setting(acts_upgrade=True), [old_folder_returns])
