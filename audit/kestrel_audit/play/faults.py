"""Random faults, each of which undoes itself."""

import asyncio
from collections.abc import Callable, Coroutine
from contextlib import suppress
from typing import Any

from ..record import Json, What
from . import damage
from .client import Client
from .fleet import Fleet
from .host import Host
from .watch import balances_route
from .world import World

_YEAR_S = 365 * 86_400
_CONTENT_LIES: list[Json] = [
    "omit", "invent", "reorder", "truncate", "corrupt", "withhold", "trickle", "flood",
    "drop-swaps", "silent", "replay-statements", "low-work-headers", {"slow": {"delay_ms": 700}},
]  # fmt: skip
_PROVIDER_LIES: list[Json] = [
    *_CONTENT_LIES, "cover-up", "wrong-ledger-hash", "no-ledger-hash", "frozen", "false-dissent",
    {"stale": {"blocks": 5}},
]  # fmt: skip

Fault = Callable[[Host], Coroutine[Any, Any, None]]


async def pause(host: Host, seconds: float) -> None:
    """A call waits for it, to get its very first answer."""
    await host.freeze()
    waiting = asyncio.create_task(Client(host).call(balances_route(host)))
    await asyncio.sleep(seconds)
    host.thaw()
    await waiting


class Faults:
    def __init__(self, world: World, fleet: Fleet) -> None:
        # Whether providers are left to the script for now.
        self.spare_providers = not world.setting.providers_fail
        self._gap_s = world.setting.fault_gap_s
        self._fleet = fleet
        self._dice = world.dice("faults")
        self._cut: set[Host] = set()

    async def rage(self, calm: asyncio.Event) -> None:
        """Returns when the calm has come and the last fault is undone."""
        async with asyncio.TaskGroup() as faults:
            while not calm.is_set():
                await asyncio.sleep(self._gap_s * self._dice.uniform(0.2, 1.8))
                host = self._victim()
                if not host.turn.locked():
                    faults.create_task(self._strike(host))
                if self._dice.random() < 0.1:
                    self._change_a_lie()
                if self._dice.random() < 0.05:
                    faults.create_task(self._cut_a_line(calm))

    def any_ending(self, host: Host) -> What:
        endings: list[What] = ["kill", "kill", "stop", "power_cut" if host.hooked else "kill"]
        return self._dice.choice(endings)

    def _victim(self) -> Host:
        fleet, luck = self._fleet, self._dice.random()
        if luck < 0.1 and not self.spare_providers:
            return self._dice.choice(fleet.providers[1:])
        wallets = fleet.traders + fleet.copyists
        return self._dice.choice(wallets if wallets and luck < 0.5 else fleet.nodes)

    async def _strike(self, host: Host) -> None:
        faults: list[Fault] = [*[self._restart] * 6, *[self._pause] * 2]
        if host.hooked:
            faults += [self._fill_disk] * 2
        if host.hooked and not host.post:
            faults.append(self._set_clock)
        if host in self._fleet.damageable:
            faults += [self._spoil_open_table] * 3
        async with host.turn:
            await self._dice.choice(faults)(host)

    async def _restart(self, host: Host) -> None:
        await host.stop(self.any_ending(host))
        luck = self._dice.random()
        if host in self._fleet.damageable:
            if luck < 0.25:
                damage.spoil_ledger(host, self._dice)
            elif luck < 0.35:
                damage.wipe_ledger(host)
            elif luck < 0.55 and damage.old_folder(host).exists():
                damage.put_back_old_ledger(host, self._dice)
            elif luck < 0.7:
                damage.keep_old_folder(host)
        if self._dice.random() < 0.25:
            damage.spoil_wallet_copy(host, self._dice)
        await asyncio.sleep(self._dice.choice([0, 0, 0.5, 2, 8]))
        await host.start()

    async def _pause(self, host: Host) -> None:
        await pause(host, self._dice.choice([0.5, 2, 4, 7, 12]))

    async def _fill_disk(self, host: Host) -> None:
        host.set_disk_full(True)
        await asyncio.sleep(self._dice.uniform(2, 8))
        ending = self._dice.random() < 0.4
        if ending:
            await host.stop(self.any_ending(host))
        host.set_disk_full(False)
        if ending:
            await host.start()

    async def _set_clock(self, host: Host) -> None:
        host.set_clock(self._dice.choice([0, 0, 0, -12 * _YEAR_S, -9000, -90, 90, 9000, _YEAR_S]))

    async def _spoil_open_table(self, host: Host) -> None:
        damage.spoil_open_table(host, self._dice)

    def _change_a_lie(self) -> None:
        host = self._dice.choice(
            self._fleet.lying_relays + self._fleet.liars * (not self.spare_providers)
        )
        if self._dice.random() < 0.15:
            host.be_honest()
        else:
            lies = self._dice.sample(
                _PROVIDER_LIES if host.post else _CONTENT_LIES, self._dice.randint(1, 2)
            )
            host.lie(lies, self._dice.choice([1, 1, 0.5]), self._dice.randrange(2))

    async def _cut_a_line(self, calm: asyncio.Event) -> None:
        """Leaves a node with nobody, one honest provider, the liars or the relays."""
        fleet = self._fleet
        host = self._dice.choice(fleet.cuttable)
        if host in self._cut:
            return
        self._cut.add(host)
        host.cut(
            fleet.listeners, self._dice.choice([[], [fleet.anchor], fleet.liars, fleet.relays])
        )
        with suppress(TimeoutError):
            await asyncio.wait_for(calm.wait(), self._dice.choice([10, 30, 70]))
        host.heal()
        self._cut.remove(host)
