"""A shop's clerk, who follows a wallet's deposits, labels payees and pages through the history."""

import asyncio
from itertools import count

from ..address import taproot_address
from ..record import FEED, LABELS, PAGE, POLL_S
from .client import Client
from .host import Host


class Clerk:
    def __init__(self, host: Host) -> None:
        self._client = Client(host)
        self._dice = host.world.dice(f"clerk {host.name}")
        # Like a shop's database, it outlasts every wallet of the host.
        self._cursor = "0"

    async def work(self) -> None:
        for turn in count():
            await self._read_deposits()
            if turn % 3 == 0:
                await self._label_a_payee()
            if turn % 8 == 7:
                await self._page_through_the_history()
            await self._await_a_change()

    async def close_books(self) -> None:
        await self._read_deposits()
        await self._client.call(LABELS)

    async def _read_deposits(self) -> None:
        while (call := await self._client.call(f"{FEED}?after={self._cursor}&limit=20")).ok:
            self._cursor = call.reply["cursor"]
            if not call.reply["more"]:
                return

    async def _label_a_payee(self) -> None:
        await self._client.call(LABELS)
        payee = taproot_address("kst", self._dice.randbytes(32))
        await self._client.call(LABELS, {"address": payee, "label": f"Zoë {payee[-6:]}"})

    async def _page_through_the_history(self) -> None:
        call = await self._client.call(PAGE)
        while call.ok and call.reply["next"] is not None:
            call = await self._client.call(f"{PAGE}&before={call.reply['next']}")

    async def _await_a_change(self) -> None:
        if (status := await self._client.call("/v1/status")).ok and "cursor" in status.reply:
            await self._client.call(f"/v1/status?after={status.reply['cursor']}&wait={POLL_S}")
        await asyncio.sleep(0.5)
