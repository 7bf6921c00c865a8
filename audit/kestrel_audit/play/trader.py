"""A trader who places random orders, and repeats each with its key until the outcome is known."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace

from ..address import taproot_address
from ..record import PASSING_CODES, UNSURE_CODES, Call, Json, Origin
from .chain import BaseChain, RpcError
from .owner import Owner
from .plain_spend import burn, receiving_key

_FAUCET_DUST = 546
# Longer than any outage that a run has. It lets a run end even if the network stops for good.
_PATIENCE_S = 240
# Of quotes, and of the offers that end.
_LIFE_S = 60
_NEWEST_ORDERS = 3
_PREVIEWS_KEY = "kstkey1"
_PREVIEWED = (
    "/v1/wallet/send",
    "/v1/wallet/sell",
    "/v1/wallet/take",
    "/v1/market/buy",
    "/v1/market/sell",
)


@dataclass(frozen=True)
class Order:
    path: str
    body: Json
    # The same order on the command line.
    command: list[str] | None = None
    key: str = ""
    # The dry run whose terms it agrees to.
    preview: Json = None


def _coins(units: int) -> str:
    return f"{units // 10**8}.{units % 10**8:08}"


class Trader:
    def __init__(self, owner: Owner, chain: BaseChain, *, forgetful: bool) -> None:
        self.owner = owner
        self.others: Sequence[Trader] = []
        self._chain, self._forgetful = chain, forgetful
        self._client = owner.client
        self._dice = owner.host.world.dice(f"trader {owner.host.name}")
        # The orders that the present wallet has acknowledged.
        self._placed: list[Order] = []
        # Those that the wallet acknowledged before it was lost and restored.
        self._lost: list[Order] = []
        # When the last of its offers that end will have ended.
        self.last_end = 0.0

    async def fund(self) -> None:
        for _ in range(4):
            addresses = await self.owner.addresses(fresh=True)
            await self._chain.pay(addresses["coin_script"], sats=50_000_000)
            await self._chain.pay(addresses["token_script"], tokens=20_000)

    async def trade(self, closing: asyncio.Event) -> None:
        moves: dict[Callable[[], Awaitable[None]], float] = {
            self._send: 4,
            self._list: 4,
            self._take: 4,
            self._quote: 3,
            self._resume: 1.5,
            self._hit: 5,
            self._order_with_limit: 2,
            self._amend: 5,
            self._repeat: 3,
            self.repeat_lost: 3 * self._forgetful,
            self._declare_only_copy: 0.2 * self._forgetful,
            self._be_paid: 1,
            self._detach: 0.4,
            self._reattach: 1,
            self.lose_wallet: 0.6 * self._forgetful,
            self.owner.back_up: 0.6 * self._forgetful,
        }
        while not closing.is_set():
            await self._dice.choices(list(moves), list(moves.values()))[0]()
            await asyncio.sleep(self._dice.uniform(0.1, 1.4))

    async def repeat_all(self) -> None:
        for order in self._placed:
            await self._attempt(order)

    async def place(self, order: Order) -> Call:
        key = await self.owner.key_for(order.path, order.body, previewed=self._dice.random() < 0.5)
        order = replace(order, key=key)
        if order.path in _PREVIEWED and self._dice.random() < 0.3:
            body, preview = await self.owner.agree(order.path, order.body)
            if preview:
                order = replace(order, body=body, command=None, preview=preview)
        is_unsure, deadline = False, time.time() + _PATIENCE_S
        while True:
            call = await self._attempt(order)
            if call.ok:
                self._placed.append(replace(order, preview=None))
                return call
            is_unsure |= call.code in UNSURE_CODES
            if call.code == "locked":
                await self.owner.unlock()
            elif call.code not in (*UNSURE_CODES, *(PASSING_CODES if is_unsure else ())):
                return call
            if time.time() > deadline:
                return call
            await asyncio.sleep(0.3)

    async def _attempt(self, order: Order) -> Call:
        if order.command and self._dice.random() < 0.25:
            return await self._client.command(order.command, order.path, order.body, key=order.key)
        return await self._client.call(order.path, order.body, key=order.key, preview=order.preview)

    def _terms(self, least_rate: int, most_rate: int) -> tuple[int, int]:
        tokens = self._dice.randint(20, 400)
        return tokens, self._dice.randint(tokens * least_rate, tokens * most_rate)

    async def _send(self) -> None:
        """Pays another trader, or an address that nothing else ever pays."""
        is_token = self._dice.random() < 0.6
        to = taproot_address("kst" if is_token else "bcrt", self._dice.randbytes(32))
        if self._dice.random() < 0.4:
            other = self._dice.choice(self.others).owner
            if not other.host.turn.locked() and (addresses := await other.addresses()):
                to = addresses["token_address" if is_token else "coin_address"]
        amount = self._dice.randint(1, 300) if is_token else self._dice.randint(1000, 900_000)
        command = ["send", to, str(amount) if is_token else _coins(amount)]
        await self._place_rashly(
            Order("/v1/wallet/send", {"to": to, "amount": str(amount)}, command)
        )

    async def _list(self) -> None:
        tokens, price = self._terms(1000, 1300)
        body: Json = {"tokens": str(tokens), "price": str(price)}
        command = ["sell", str(tokens), "--for", _coins(price)]
        if self._dice.random() < 0.3:
            body, command = body | {"seconds": _LIFE_S}, [*command, "--minutes=1"]
        await self._place_rashly(Order("/v1/wallet/sell", body, command))
        if "seconds" in body:
            self.last_end = time.time() + _LIFE_S

    async def _take(self) -> None:
        book = await self._client.call("/v1/market/book")
        rows = book.reply["asks"] if book.ok else []
        if offers := [row["offer"] for row in rows if row["offer"] and not row["own"]]:
            offer = self._dice.choice(offers[:4])
            await self._place_rashly(
                Order("/v1/wallet/take", {"offer": offer}, ["offer", "take", offer])
            )

    async def _quote(self) -> None:
        await self.owner.unlock()
        side = self._dice.choice(["buy", "sell"])
        tokens, price = self._terms(*((800, 1000) if side == "buy" else (950, 1200)))
        body = {"side": side, "tokens": str(tokens), "price": str(price), "seconds": _LIFE_S}
        await self.place(Order("/v1/market/quotes", body))

    async def _resume(self) -> None:
        """Lists the quotes again that a restart has paused."""
        history = await self._client.call("/v1/wallet/history?open=true")
        items = history.reply["items"] if history.ok else []
        if any((item.get("live") or {}).get("needs_resume") for item in items):
            await self._client.call("/v1/market/quotes/resume", {})

    async def _hit(self) -> None:
        side = self._dice.choice(["buy", "sell"])
        tokens, limit = self._terms(*((1000, 1300) if side == "buy" else (750, 950)))
        command = [
            side,
            str(tokens),
            "--for",
            _coins(limit),
            *(["--now"] if side == "sell" else []),
        ]
        body = {"tokens": str(tokens), "limit": str(limit)}
        await self.place(Order(f"/v1/market/{side}", body, command))
        await self._client.call("/v1/market/trades?limit=20")

    async def _order_with_limit(self) -> None:
        await self.owner.unlock()
        side, kind = self._dice.choice([("buy", "live"), ("sell", "live"), ("sell", "standing")])
        tokens, limit = self._terms(850, 1200)
        rest = {"kind": kind, "seconds": _LIFE_S}
        body = {"tokens": str(tokens), "limit": str(limit), "rest": rest}
        command = [side, str(tokens), "--for", _coins(limit), "--rest", "--minutes=1"]
        await self.place(Order(f"/v1/market/{side}", body, command + ["--live"] * (kind == "live")))
        if kind == "standing":
            self.last_end = time.time() + _LIFE_S

    async def _place_rashly(self, order: Order) -> None:
        """Sometimes thinks better of the order at once, while it can still be changed."""
        call = await self.place(order)
        if call.ok and self._dice.random() < 0.25:
            await self._amend_item(call.reply)

    async def _amend(self) -> None:
        history = await self._client.call("/v1/wallet/history?open=true")
        items = history.reply["items"] if history.ok else []
        if unmined := [item for item in items if item["state"] != "confirmed"]:
            await self._amend_item(self._dice.choice(unmined))

    async def _amend_item(self, item: Json) -> None:
        number = item["id"]
        if item["state"] == "negotiating" and self._dice.random() < 0.5:
            await self.place(Order(f"/v1/market/quotes/{number}/withdraw", {}))
        else:
            verb = self._dice.choice(["cancel", "cancel", "bump"])
            await self.place(Order(f"/v1/wallet/history/{number}/{verb}", {}, [verb, str(number)]))

    async def _repeat(self) -> None:
        if self._placed:
            await self._attempt(self._dice.choice(self._placed))

    async def repeat_lost(self) -> None:
        """The newest orders are the likeliest to be unmined, and so unknown to the new copy."""
        if self._lost:
            order = self._dice.choice(self._lost[self._dice.choice([0, -_NEWEST_ORDERS]) :])
            await self._client.call(order.path, order.body, key=order.key, elsewhere=True)

    async def _declare_only_copy(self) -> None:
        """From then on the manual promises nothing for the lost copy's unmined bare keys."""
        self._lost = [order for order in self._lost if order.key.startswith(_PREVIEWS_KEY)]
        await self._client.call("/v1/wallet/only-copy", {})

    async def _be_paid(self) -> None:
        if addresses := await self.owner.addresses():
            await self._chain.pay(addresses["coin_script"], sats=self._dice.randint(1000, 10**7))
            await self._chain.pay(addresses["token_script"], tokens=self._dice.randint(1, 2000))

    async def _detach(self) -> None:
        if addresses := await self.owner.addresses():
            script = addresses["token_script"]
            txid = await self._chain.pay(script, tokens=self._dice.randint(1, 2000))
            await asyncio.sleep(self._dice.choice([0, 3]))
            spend = burn(receiving_key(self.owner.words, bytes.fromhex(script)), txid, _FAUCET_DUST)
            # The wallet may have spent the output first.
            with suppress(RpcError):
                await self._chain.main.call("sendrawtransaction", spend)

    async def _reattach(self) -> None:
        await self.place(Order("/v1/wallet/reattach", {}, ["reattach"]))

    async def lose_wallet(self) -> None:
        origins: list[Origin] = ["words", "backup", "old_folder"]
        self._lost += self._placed
        self._placed.clear()
        await self.owner.restore(self._dice.choice(origins))
