"""Reorganisations that replace the block of a release snapshot."""

import asyncio
import tomllib
from collections.abc import Sequence
from pathlib import Path

from .. import damage
from ..chain import LIGHT
from ..fleet import start_all, stop_all
from ..host import Host
from ..setting import Setting
from ..stage import PROVIDERS_FOLDER, Stage
from .run import Run

# Longer than a sound node may stay unsynced.
_WATCH_S = 70


async def some_providers_lose_their_release(stage: Stage) -> None:
    await _undo_release(stage, "some", [stage.fleet.providers[i] for i in (1, 4)])


async def all_providers_lose_their_release(stage: Stage) -> None:
    await _undo_release(stage, "all", stage.fleet.providers)


async def next_release(stage: Stage, name: str) -> tuple[Path, int]:
    """Mines until a new release would be just 100 deep, and gives its folder and its height."""
    height = await stage.chain.height()
    await stage.chain.mine(200 - height % 100, LIGHT)
    folder = await stage.build_release(name)
    network = tomllib.loads((folder / "network.toml").read_text())
    return folder, network["release"]["block"]["height"]


async def start_afresh(hosts: Sequence[Host], release: Path) -> None:
    """Restarts hosts with no ledger of their own, so that they have nothing below the release."""
    await stop_all(hosts, "stop")
    for host in hosts:
        damage.wipe_ledger(host)
        host.release = release / PROVIDERS_FOLDER if host.post else release
        host.is_archive = False
    await start_all(hosts)


async def _undo_release(stage: Stage, name: str, providers: Sequence[Host]) -> None:
    """Nodes meet the reorganisation in every order: before the release, after it, and while off."""
    chain = stage.chain
    roles = ("fresh", "asleep", "upgraded", "sound", "newcomer")
    fresh, asleep, upgraded, sound, newcomer = (stage.guest(f"{name}-{role}") for role in roles)
    await start_all([upgraded, sound])
    holder = await stage.guest_wallet(f"{name}-holder", tokens=[5000])
    async with chain.turn:
        release, height = await next_release(stage, f"release-{name}")
        await stage.await_synced(holder.host, has_wallet=True)
        await holder.pay_a_stranger(7)
        await stage.mine_for(holder)
        await start_afresh([*providers, fresh, asleep, holder.host], release)
        await _restart_with(upgraded, release)
        for host in (*providers, fresh, asleep, upgraded, holder.host):
            await stage.await_synced(host)
        await asleep.stop("kill")
        await stage.await_service()
        depth = await chain.height() - height + 10
        await chain.mine(depth + 1, LIGHT, replace=depth)
    await asyncio.sleep(10)
    await _restart_with(sound, release)
    await _restart_with(newcomer, release)
    await asleep.start()
    await asyncio.sleep(_WATCH_S)
    # What each has stored since must outlast a restart too.
    for host in (providers[0], fresh, upgraded, sound, holder.host):
        await _restart_with(host, release)
    await asyncio.sleep(10)


async def _restart_with(host: Host, release: Path) -> None:
    await host.stop("kill")
    host.release = host.release if host.post else release
    await host.start()


RELEASES = Run(
    "releases", Setting(), [some_providers_lose_their_release, all_providers_lose_their_release]
)
