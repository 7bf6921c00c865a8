"""One network from its first process to its last, with the load under which acts are played."""

import asyncio
import shutil
import time
import tomllib
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterable
from contextlib import AsyncExitStack, asynccontextmanager
from functools import partial
from pathlib import Path
from typing import Any

from .. import record
from .chain import BLOCK_GAP_S, BaseChain
from .clerk import Clerk
from .client import Client
from .faults import Faults
from .fleet import Fleet, start_all, stop_all
from .host import Host
from .owner import Owner
from .process import StuckError, until
from .trader import Trader
from .watch import WALLET_ROUTES, balances_route, watch_node, watch_stalls, watch_wallet
from .world import World

PROVIDERS_FOLDER = "providers"
# Blame doubles each time, and a blamed provider's silence can cost a node a minute.
_SETTLE_S = 150
_PATIENCE_S = 90
_SERVICE_S = 58


@asynccontextmanager
async def holding(hosts: Iterable[Host]) -> AsyncIterator[None]:
    """Keeps random faults away from some hosts."""
    async with AsyncExitStack() as stack:
        for host in list(hosts):
            await stack.enter_async_context(host.turn)
        yield


async def must(what: str, condition: Callable[[], Awaitable[bool]]) -> None:
    if not await until(condition, _PATIENCE_S):
        raise StuckError(f"waited {_PATIENCE_S} s for {what}")


class Stage:
    def __init__(
        self, world: World, chain: BaseChain, fleet: Fleet, tasks: asyncio.TaskGroup, newest: Path
    ) -> None:
        self.world, self.chain, self.fleet, self.tasks = world, chain, fleet, tasks
        self.faults = Faults(world, fleet)
        self.traders = [
            Trader(Owner(host, tasks), chain, forgetful=index >= len(fleet.traders) // 2)
            for index, host in enumerate(fleet.traders)
        ]
        for trader in self.traders:
            trader.others = [other for other in self.traders if other is not trader]
        self._newest = newest
        self._copyists = [Owner(host, tasks) for host in fleet.copyists]
        self._owners = [trader.owner for trader in self.traders] + self._copyists
        self._watchers: list[asyncio.Task[None]] = []
        self._clerks: list[Clerk] = []

    async def start(self) -> None:
        world, fleet = self.world, self.fleet
        await world.prepare([host.peer_port for host in fleet.providers])
        await self.chain.start()
        await start_all(fleet.providers)
        await start_all(fleet.hosts)
        self.keep(watch_stalls(world.recorder))
        self.keep(self.chain.watch_mempool())
        for host in fleet.nodes:
            self.keep(watch_node(host))

    async def fund_traders(self) -> None:
        await self._must_reach_tip([])
        for trader in self.traders:
            await trader.owner.create()
            await trader.owner.back_up()
            await trader.fund()
        await self.chain.mine(2)
        await self._must_reach_tip(self.fleet.traders)
        for owner in self._owners:
            self.keep(watch_wallet(owner.host))
            self.hire_clerk(owner.host)

    @asynccontextmanager
    async def under_load(self) -> AsyncIterator[None]:
        """Mining, trading, restores and random faults go on for as long as the context lasts."""
        calm = asyncio.Event()
        is_rough = self.world.setting.rough_mining
        miner = self.tasks.create_task(
            self.chain.mine_roughly() if is_rough else self.chain.mine_gently()
        )
        async with asyncio.TaskGroup() as crowd:
            crowd.create_task(self.faults.rage(calm))
            for trader in self.traders:
                crowd.create_task(trader.trade(calm))
            for owner in self._copyists:
                crowd.create_task(self._copy_wallets(owner, calm))
            yield
            calm.set()
        async with self.chain.turn:
            miner.cancel()

    async def close(self) -> None:
        """Lets everything come to rest, and takes the last readings."""
        fleet = self.fleet
        for host in fleet.providers + fleet.lying_relays:
            host.be_honest()
        await start_all(fleet.hosts)
        owners = [owner for owner in self._owners if owner.has_wallet.is_set()]
        for owner in owners:
            await owner.mend_pruning()
            if owner not in self._copyists:
                await owner.unlock()
        wallets = [owner.host for owner in owners]
        await self._drain_mempool()
        await self._await_tip(wallets)
        # A running node signs an offer's cancellation at its end, which needs blocks too.
        await asyncio.sleep(max([0, *(trader.last_end - time.time() for trader in self.traders)]))
        await self._drain_mempool()
        await self._await_tip(wallets)
        for watcher in self._watchers:
            watcher.cancel()
        for trader in self.traders:
            await trader.repeat_all()
        self.world.recorder.add(record.Settled(time.time()))
        for host in fleet.nodes + fleet.guests:
            routes = [balances_route(host), "/v1/providers", *WALLET_ROUTES * (host in wallets)]
            for route in routes:
                await Client(host).call(route)
        for clerk in self._clerks:
            await clerk.close_books()
        for host in fleet.hosts:
            host.note_proofs()
        await asyncio.sleep(1)
        for owner in self._owners:
            owner.stop_following()
        network = tomllib.loads(self.world.network_file.read_text())
        names = [[h.name for h in hosts] for hosts in (fleet.providers, fleet.nodes + fleet.guests)]
        self.world.recorder.add(record.World(network, *names))

    def keep(self, task: Coroutine[Any, Any, None]) -> None:
        """Runs a task until the last readings."""
        self._watchers.append(self.tasks.create_task(task))

    def hire_clerk(self, host: Host) -> None:
        self._clerks.append(Clerk(host))
        self.keep(self._clerks[-1].work())

    def guest(
        self, name: str, *, hooked: bool = False, relay: bool = False, gap_s: float = 0.4
    ) -> Host:
        """A node that only the act starts and stops. A client asks it at the given interval."""
        host = self.fleet.add_guest(name, hooked=hooked, relay=relay)
        self.keep(watch_node(host, gap_s))
        return host

    def guest_owner(self, name: str, *, hooked: bool = False) -> Owner:
        """The owner of a guest that has no wallet yet."""
        owner = Owner(self.guest(name, hooked=hooked), self.tasks)
        self._owners.append(owner)

        async def watch() -> None:
            await owner.has_wallet.wait()
            self.hire_clerk(owner.host)
            await watch_wallet(owner.host)

        self.keep(watch())
        return owner

    async def guest_wallet(
        self, name: str, *, tokens: Iterable[int] = (), coins: int = 4, hooked: bool = False
    ) -> Owner:
        """A guest with a new, unlocked wallet, and an output for each amount and each half coin."""
        owner = self.guest_owner(name, hooked=hooked)
        await owner.host.start()
        await self.await_synced(owner.host)
        await owner.create()
        for _ in range(coins):
            addresses = await owner.addresses(fresh=True)
            await self.chain.pay(addresses["coin_script"], sats=50_000_000)
        for amount in tokens:
            await self.chain.pay((await owner.addresses())["token_script"], tokens=amount)
        # Random reorganisations then leave the payments alone.
        await self.chain.mine(10)
        await self.await_synced(owner.host, has_wallet=True)
        return owner

    async def await_synced(self, host: Host, *, has_wallet: bool = False) -> None:
        """Waits until the host confirms the present height, and so does its wallet's search."""
        height = await self.chain.height()

        async def is_there() -> bool:
            block = await _confirmed(host, has_wallet=has_wallet)
            return bool(block and block["height"] >= height)

        await must(f"{host.name} to confirm block {height}", is_there)

    async def await_service(self) -> None:
        """Waits until promise 2 holds, which it does from 55 s after a provider's start."""
        started = max(provider.awake_since for provider in self.fleet.providers)
        await asyncio.sleep(started + _SERVICE_S - time.time())

    async def mine_for(self, *owners: Owner) -> None:
        """Mines what these wallets have sent, and waits until they have seen it."""
        await asyncio.sleep(1)
        await self.chain.mine()
        for owner in owners:
            await self.await_synced(owner.host, has_wallet=True)

    async def change_build(self) -> None:
        """Whatever starts from now on is the newest build. No host may be running.

        Providers get the network file with the release's signatures. Half of the other hosts
        replace only the program, and must get the signatures from the providers.
        """
        if self.world.binary != self._newest:
            self.world.binary = self._newest
            older = self.world.copy_release("before-upgrade")
            hosts = [h for h in self.fleet.hosts if not h.post and h.release == self.world.work]
            for host in self.world.dice("upgrade").sample(hosts, len(hosts) // 2):
                host.release = older
            self.world.recorder.add(record.Upgraded(time.time()))
            plain = [host for host in self.fleet.providers if not host.hooked]
            attested = await asyncio.gather(*map(_attest, plain))
            await self.world.sign_release(self.world.network_file, attested)

    async def upgrade(self) -> None:
        """Restarts every running host on the newest build, unless that is what they run."""
        if self.world.binary != self._newest:
            async with holding(self.fleet.hosts):
                running = [host for host in self.fleet.hosts if host.is_wanted]
                await stop_all(running, "stop")
                await self.change_build()
                await start_all(running)

    async def build_release(self, name: str) -> Path:
        """Builds a release at its default depth, and gives the folder that traders get.

        All else that the build writes is in that folder's `PROVIDERS_FOLDER`.
        """
        folder = self.world.work / name / PROVIDERS_FOLDER
        folder.mkdir(parents=True)
        shutil.copy(self.world.network_file, folder)
        await self.await_synced(self.fleet.anchor)
        files = [f"--out={folder / 'release.snapshot'}", f"--pin-in={folder / 'network.toml'}"]
        call = await Client(self.fleet.anchor).command(["snapshot", "build", *files], expect="ok")
        if not call.ok:
            raise StuckError("no release was built")
        await self.world.sign_release(folder / "network.toml")
        for file in ("release.snapshot", "network.toml"):
            shutil.copy(folder / file, folder.parent)
        return folder.parent

    async def _copy_wallets(self, owner: Owner, calm: asyncio.Event) -> None:
        dice = self.world.dice(f"copyist {owner.host.name}")
        while not calm.is_set():
            owner.words = dice.choice(self.traders).owner.words
            await owner.restore("late_words" if dice.random() < 0.3 else "words")
            await until(lambda: asyncio.sleep(0, calm.is_set()), dice.uniform(10, 60))

    async def _drain_mempool(self) -> None:
        """Mines until every transaction that anyone still sends is final."""
        idle = 0
        for _ in range(60):
            idle = 0 if await self.chain.main.call("getrawmempool") else idle + 1
            await self.chain.mine()
            await asyncio.sleep(BLOCK_GAP_S / 2)
            if idle > 7:
                return

    async def _must_reach_tip(self, wallets: list[Host]) -> None:
        if not await self._await_tip(wallets):
            raise StuckError(f"the network did not get synced; see {self.world.logs}")

    async def _await_tip(self, wallets: list[Host]) -> bool:
        tip = await self.chain.tip()

        async def is_there(host: Host) -> bool:
            block = await _confirmed(host, has_wallet=host in wallets)
            return bool(block and block["hash"] == tip)

        hosts = self.fleet.nodes + self.fleet.guests
        return all(
            await asyncio.gather(*(until(partial(is_there, h), _SETTLE_S, 0.5) for h in hosts))
        )


async def _attest(provider: Host) -> str:
    """The provider's own signature of its release. The judge sees if it gives none."""
    args = ["provider", "attest", str(provider.network_file), *provider.rpc_flags()]
    call = await Client(provider).command(args, expect="ok")
    return call.reply["signature"] if call.ok else ""


async def _confirmed(host: Host, *, has_wallet: bool) -> record.Json:
    """The block at which a host confirms balances, or its wallet's base coin."""
    if host.post:
        # A provider is asked only now and then, and its balances would look like a long wait.
        call = await Client(host).call("/v1/status")
        return call.reply["block"] if call.ok and call.reply["state"] == "synced" else None
    call = await Client(host).call("/v1/wallet/balance" if has_wallet else balances_route(host))
    figures = call.reply.get("coin", call.reply) if call.ok else None
    return figures["block"] if figures and figures.get("total", "") is not None else None
