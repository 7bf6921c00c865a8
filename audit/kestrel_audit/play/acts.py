"""Scripted events that hit many hosts at once. Random faults and trading go on meanwhile."""

import asyncio
from collections.abc import AsyncIterator, Iterable
from contextlib import AsyncExitStack, asynccontextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from . import damage
from .chain import MEAN, BaseChain
from .client import Client
from .faults import Faults, pause
from .fleet import Fleet, start_all, stop_all
from .host import Host
from .process import PASSPHRASE
from .world import World


@asynccontextmanager
async def _holding(hosts: Iterable[Host]) -> AsyncIterator[None]:
    async with AsyncExitStack() as stack:
        for host in hosts:
            await stack.enter_async_context(host.turn)
        yield


@dataclass
class Acts:
    world: World
    chain: BaseChain
    fleet: Fleet
    faults: Faults
    # What runs after the blackout.
    next_binary: Path

    async def blackout(self) -> None:
        """Everything ends. The nodes return first, and answer from their disks alone."""
        async with _holding(self.fleet.hosts):
            await asyncio.gather(*(h.stop(self.faults.any_ending(h)) for h in self.fleet.hosts))
            self.world.binary = self.next_binary
            await start_all(self.fleet.nodes + self.fleet.lying_relays)
            await asyncio.sleep(4)
            await start_all(self.fleet.providers)

    async def rough_chain(self) -> None:
        for event in (
            partial(self.chain.reorganise, 6, full=True),
            partial(self.chain.mine, 110),
            partial(self.chain.reorganise, 25),
        ):
            async with self.chain.turn:
                await event()
            await asyncio.sleep(12)

    async def providers_sleep(self) -> None:
        sleepers = self.fleet.honest[1:] + self.fleet.liars
        async with _holding(sleepers):
            await asyncio.gather(*(pause(host, 7) for host in sleepers))

    async def relays_lose_their_ledgers(self) -> None:
        async with _holding(self.fleet.relays):
            await stop_all(self.fleet.relays, "kill")
            for relay in self.fleet.relays:
                damage.wipe_ledger(relay)
            await start_all(self.fleet.relays)

    async def full_node_restarts(self) -> None:
        """It comes back with only the history, and catches up under its provider."""
        spare = self.chain.spare
        self.fleet.on_spare.note("lose_full_node")
        await spare.kill()
        await asyncio.sleep(5)
        await spare.start()
        await spare.hear(self.chain.main)
        await self._regain_spare()

    async def full_node_hangs(self) -> None:
        """One node hears only that full node's provider, and nobody lies about the tip."""
        fleet = self.fleet
        async with self._providers(), fleet.hermit.turn:
            for liar in fleet.liars:
                liar.lie(["corrupt"])
            fleet.hermit.cut(fleet.listeners, [fleet.on_spare])
            await asyncio.sleep(10)
            fleet.on_spare.note("hang_full_node")
            await self.chain.spare.hang(65)
            await self._regain_spare()
            fleet.hermit.heal()

    async def new_roster(self) -> None:
        edited, signed = self.world.work / "edited.toml", self.world.work / "roster.toml"
        text = self.world.network_file.read_text()
        edited.write_text(text.replace("number = 1", "number = 2").replace('"p1"', '"renamed"'))
        client = Client(self.fleet.anchor)
        files = [
            f"--network={edited}",
            f"--key={self.world.maintainer_key_file}",
            f"--out={signed}",
        ]
        await client.command(["roster", "sign", *files], expect="ok")
        await client.command(["roster", "publish", str(signed)], "/v1/roster", expect="ok")

    async def reproduce_release(self) -> None:
        world = self.world
        args = ["snapshot", "verify", str(world.release_file), f"--network={world.network_file}"]
        args += ["--reproduce", f"--data-dir={world.work / 'reproduced'}"]
        await Client(self.fleet.anchor).command(args, expect="ok")

    async def invalid_branches(self) -> None:
        """The liars back a branch that full nodes reject, while it leads by 1 to 5 blocks."""
        async with self._providers():
            for liar in self.fleet.liars:
                liar.lie(["invalid-blocks"])
            # An honest provider counts once it has been up for 20 s.
            await asyncio.sleep(22)
            for lead in (1, 2, 5):
                async with self.chain.turn:
                    await self.chain.catch_up(self.chain.lying)
                    order = {"blocks": lead, "load": MEAN, "invalid": True}
                    await self.chain.lying.call(
                        "lab_mine", order | {"parent": await self.chain.tip()}
                    )
                    await asyncio.sleep(5)
                    await self.chain.mine(lead + 1)
                await asyncio.sleep(3)

    async def providers_dwindle(self) -> None:
        """Only liars are left, then nobody, and then one honest provider among the liars."""
        fleet = self.fleet
        async with self._providers():
            await stop_all(fleet.honest, "kill")
            for lie in ("omit", "cover-up", "wrong-ledger-hash"):
                for liar in fleet.liars:
                    liar.lie([lie])
                await asyncio.sleep(12)
            await stop_all(fleet.liars, "kill")
            await asyncio.sleep(57)
            await asyncio.gather(*map(self._try_to_sell, fleet.traders))
            await asyncio.sleep(4)
            for liar, lie in zip(fleet.liars, ("omit", "truncate", "frozen"), strict=True):
                liar.lie([lie])
            await start_all([fleet.anchor, *fleet.liars])
            await asyncio.sleep(70)
            await start_all(fleet.honest)

    async def _regain_spare(self) -> None:
        await self.chain.catch_up(self.chain.spare)
        self.fleet.on_spare.note("regain_full_node")

    async def _try_to_sell(self, host: Host) -> None:
        """The traders themselves may be busy repeating older orders."""
        async with host.turn:
            client = Client(host)
            await client.call("/v1/wallet/unlock", {"passphrase": PASSPHRASE})
            await client.call("/v1/wallet/sell", {"tokens": "9", "price": "9000"}, key="alone")

    @asynccontextmanager
    async def _providers(self) -> AsyncIterator[None]:
        self.faults.spare_providers = True
        async with _holding(self.fleet.providers):
            yield
        self.faults.spare_providers = False
