"""A run from its first process to its last."""

import asyncio
import shutil
import sys
import time
import tomllib
from collections.abc import Coroutine
from functools import partial
from pathlib import Path
from typing import Any

from .. import record
from .acts import Acts
from .chain import BLOCK_GAP_S, BaseChain
from .client import Client
from .faults import Faults
from .fleet import TRADERS, Fleet, start_all, stop_all
from .host import Host
from .owner import Owner
from .probe import probe
from .process import until
from .trader import Trader
from .watch import WALLET_ROUTES, balances_route, watch_node, watch_wallet
from .world import World

RECORD_FILE = "record.jsonl.gz"
# Blame doubles each time, and a blamed provider's silence can cost a node a minute.
_SETTLE_S = 150
# Just after the wallets are first paid. Half of the late restores begin anywhere up to the tip.
_LATE_HEIGHTS = (166, 190)


class PlayError(Exception):
    pass


async def play(
    binary: Path, first_binary: Path, out: Path, seed: int, nodes: int, port: int
) -> None:
    """Runs `first_binary` until the blackout, and `binary` on the same folders after it."""
    out.mkdir(parents=True)
    world = World(
        first_binary, seed, out / "work", out / "logs", record.Recorder(out / RECORD_FILE), port
    )
    world.work.mkdir()
    world.logs.mkdir()
    chain = BaseChain(world)
    fleet = Fleet(world, chain, nodes)
    try:
        async with asyncio.TaskGroup() as tasks:
            run = _Run(world, chain, fleet, tasks)
            await run.open()
            await run.storm(binary)
            await run.close()
        await chain.record_blocks()
    finally:
        await stop_all(fleet.hosts, "kill")
        await chain.kill()
        world.recorder.close()


def remove_folders(out: Path) -> None:
    shutil.rmtree(out / "work")


def _say(text: str) -> None:
    print(time.strftime("%H:%M:%S"), text, file=sys.stderr, flush=True)


class _Run:
    def __init__(
        self, world: World, chain: BaseChain, fleet: Fleet, tasks: asyncio.TaskGroup
    ) -> None:
        self._world, self._chain, self._fleet, self._tasks = world, chain, fleet, tasks
        self._traders = [
            Trader(Owner(host, tasks), chain, forgetful=index >= TRADERS // 2)
            for index, host in enumerate(fleet.traders)
        ]
        for trader in self._traders:
            trader.others = [other for other in self._traders if other is not trader]
        self._copyists = [Owner(host, tasks) for host in fleet.copyists]
        self._owners = [trader.owner for trader in self._traders] + self._copyists
        self._watchers: list[asyncio.Task[None]] = []

    async def open(self) -> None:
        world, fleet = self._world, self._fleet
        _say("starting the network")
        await world.prepare([host.peer_port for host in fleet.providers])
        names = [[host.name for host in hosts] for hosts in (fleet.providers, fleet.nodes)]
        world.recorder.add(record.World(tomllib.loads(world.network_file.read_text()), *names))
        await self._chain.start()
        await start_all(fleet.providers)
        await start_all(fleet.hosts)
        if not await self._await_tip([]):
            raise PlayError(f"the network did not get synced; see {world.logs}")
        for trader in self._traders:
            await trader.owner.create()
            await trader.owner.back_up()
            await trader.fund()
        await self._chain.mine(2)
        await self._await_tip(fleet.traders)
        await self._traders[0].owner.unlock()
        await probe(self._traders[0].owner)
        for host in fleet.nodes:
            self._watch(watch_node(host))
        for owner in self._owners:
            self._watch(watch_wallet(owner.host))

    async def storm(self, next_binary: Path) -> None:
        calm = asyncio.Event()
        faults = Faults(self._world, self._fleet)
        acts = Acts(self._world, self._chain, self._fleet, faults, next_binary)
        miner = self._tasks.create_task(self._chain.mine_roughly())
        async with asyncio.TaskGroup() as crowd:
            crowd.create_task(faults.rage(calm))
            for trader in self._traders:
                crowd.create_task(trader.trade(calm))
            for owner in self._copyists:
                crowd.create_task(self._copy_wallets(owner, calm))
            for rest_s, act in (
                (70, acts.rough_chain),
                (20, acts.blackout),
                (10, acts.providers_sleep),
                (10, acts.new_roster),
                (0, acts.reproduce_release),
                (0, acts.full_node_restarts),
                (20, acts.relays_lose_their_ledgers),
                (40, acts.full_node_hangs),
                (0, acts.invalid_branches),
                (10, acts.providers_dwindle),
            ):
                await asyncio.sleep(rest_s)
                _say(act.__name__.replace("_", " "))
                await act()
            await asyncio.sleep(40)
            _say("calming down")
            calm.set()
        async with self._chain.turn:
            miner.cancel()

    async def close(self) -> None:
        """Lets everything come to rest, and takes the last readings."""
        fleet = self._fleet
        for liar in fleet.liars + fleet.lying_relays:
            liar.be_honest()
        for trader in self._traders:
            await trader.owner.unlock()
        wallets = [owner.host for owner in self._owners]
        await self._drain_mempool()
        await self._await_tip(wallets)
        await self._drain_mempool()
        await self._await_tip(wallets)
        for watcher in self._watchers:
            watcher.cancel()
        for trader in self._traders:
            await trader.repeat_all()
        self._world.recorder.add(record.Settled(time.time()))
        for host in fleet.nodes:
            for route in [
                balances_route(host),
                "/v1/providers",
                *WALLET_ROUTES * (host in wallets),
            ]:
                await Client(host).call(route)
        await asyncio.sleep(1)
        for owner in self._owners:
            owner.stop_following()

    def _watch(self, watcher: Coroutine[Any, Any, None]) -> None:
        self._watchers.append(self._tasks.create_task(watcher))

    async def _copy_wallets(self, owner: Owner, calm: asyncio.Event) -> None:
        dice = self._world.dice(f"copyist {owner.host.name}")
        while not calm.is_set():
            owner.words = dice.choice(self._traders).owner.words
            if dice.random() < 0.3:
                tip = await self._chain.main.call("getblockcount")
                latest = dice.choice([_LATE_HEIGHTS[1], max(tip, _LATE_HEIGHTS[1])])
                await owner.restore("late_words", dice.randint(_LATE_HEIGHTS[0], latest))
            else:
                await owner.restore("words")
            await until(lambda: asyncio.sleep(0, calm.is_set()), dice.uniform(10, 60))

    async def _drain_mempool(self) -> None:
        """Mines until every transaction that anyone still sends is final."""
        idle = 0
        for _ in range(60):
            idle = 0 if await self._chain.main.call("getrawmempool") else idle + 1
            await self._chain.mine()
            await asyncio.sleep(BLOCK_GAP_S / 2)
            if idle > 7:
                return

    async def _await_tip(self, wallets: list[Host]) -> bool:
        tip = await self._chain.tip()

        async def is_there(host: Host) -> bool:
            route = "/v1/wallet/balance" if host in wallets else balances_route(host)
            call = await Client(host).call(route)
            return call.ok and call.reply.get("coin", call.reply)["block"]["hash"] == tip

        waits = (until(partial(is_there, host), _SETTLE_S, 0.5) for host in self._fleet.nodes)
        return all(await asyncio.gather(*waits))
