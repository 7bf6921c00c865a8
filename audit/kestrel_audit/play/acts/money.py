"""Orders that other people's transactions get in the way of."""

import asyncio
from functools import partial

from ...address import taproot_address
from ...keys import CHAINS, output_keys, output_script
from ..plain_spend import burn
from ..process import StuckError
from ..setting import Setting
from ..stage import Stage, must
from .run import Run

_PAYEE_WORDS = "a payee with other software"


async def bump_is_refused(stage: Stage) -> None:
    """The payee has spent an unconfirmed payment with a high fee, so no bump can replace it."""
    chain = stage.chain
    payer = await stage.guest_wallet("payer")
    key = next(output_keys(_PAYEE_WORDS, CHAINS[0]))
    await stage.await_service()
    async with chain.turn:
        item = await payer.pay(taproot_address("bcrt", output_script(key)[2:]), 1_000_000)
        await must("the payment to reach a miner", partial(chain.has_pooled, item["txid"]))
        await chain.main.call("sendrawtransaction", burn(key, item["txid"], 1_000_000))
        await payer.attempt(f"/v1/wallet/history/{item['id']}/bump", {"fee_rate": 10})
        await asyncio.sleep(15)
    await stage.mine_for(payer)


async def purchase_is_outbid(stage: Stage) -> None:
    """A buyer with one coin takes an offer and then pays a bill. A rival outbids the purchase."""
    chain = stage.chain
    seller = await stage.guest_wallet("seller", tokens=[1000])
    buyer = await stage.guest_wallet("buyer", coins=1)
    rival = await stage.guest_wallet("rival", coins=1)
    async with chain.turn:
        await stage.await_synced(seller.host, has_wallet=True)
        offer = await seller.order("/v1/wallet/sell", {"tokens": "100", "price": "1000000"})
        await stage.mine_for(seller, buyer, rival)
        taking = {"offer": offer["offer"]["text"]}
        purchase = await buyer.order("/v1/wallet/take", taking)
        await must("the purchase to reach a miner", partial(chain.has_pooled, purchase["txid"]))
        bill = {"to": buyer.a_stranger("bcrt"), "amount": "5000000"}
        await buyer.attempt("/v1/wallet/send", bill)
        await asyncio.sleep(3)
        await rival.order("/v1/wallet/take", taking | {"fee_rate": 50})
        await stage.mine_for(buyer)
    await buyer.pay(buyer.a_stranger("bcrt"), 5_000_000)
    await stage.mine_for(buyer)


async def maker_has_small_outputs(stage: Stage) -> None:
    """A taker pays the fee of a swap, whose size the maker's 180 outputs decide."""
    maker = await stage.guest_wallet("maker", tokens=[200] * 180)
    taker = await stage.guest_wallet("taker")
    await stage.await_synced(maker.host, has_wallet=True)
    quote = {"side": "sell", "tokens": "30000", "price": "30000000"}
    await maker.order("/v1/market/quotes", quote)

    async def is_listed() -> bool:
        book = await taker.client.call("/v1/market/book")
        return book.ok and any(row["kind"] == "live" for row in book.reply["asks"])

    await must("the quote to be listed", is_listed)
    async with stage.chain.turn:
        buying = {"tokens": "6054", "limit": "6054000"}
        body, preview = await taker.agree("/v1/market/buy", buying)
        if not preview:
            raise StuckError("the purchase had no preview")
        key = await taker.key_for("/v1/market/buy", body)
        await taker.client.call("/v1/market/buy", body, key=key, preview=preview)
    await stage.mine_for(taker, maker)


async def offer_is_opened_and_cancelled(stage: Stage) -> None:
    """The balance is read at each step, with no block to hurry it."""
    owner = await stage.guest_wallet("lister", tokens=[10_000])
    async with stage.chain.turn:
        offer = await owner.order("/v1/wallet/sell", {"tokens": "300", "price": "300000"})
        await asyncio.sleep(3)
        await stage.mine_for(owner)
        await owner.order(f"/v1/wallet/history/{offer['id']}/cancel", {})
        await asyncio.sleep(3)
        await stage.mine_for(owner)
        payment = await owner.pay_a_stranger(40)
        await owner.order(f"/v1/wallet/history/{payment['id']}/cancel", {})
        await asyncio.sleep(3)
        await stage.mine_for(owner)


MONEY = Run(
    "money",
    Setting(nodes=8, traders=0, copyists=0, rough_mining=False),
    [purchase_is_outbid, maker_has_small_outputs, offer_is_opened_and_cancelled, bump_is_refused],
)
