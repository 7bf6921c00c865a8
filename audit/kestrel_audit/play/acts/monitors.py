"""Monitors time providers' outages for nodes that start and wake, and fail themselves."""

import asyncio
import time

from ..client import Client
from ..faults import pause
from ..fleet import start_all, stop_all
from ..host import Host
from ..http import LOOPBACK, fetch
from ..process import StuckError
from ..setting import Setting
from ..stage import Stage, must
from ..watch import watch_monitor
from .run import Run
from .stale_tips import stale_providers_answer_first

# An outage of 45 s ends every wait that monitors can end. Nodes then start for as long again.
_OUTAGE_S = 90


async def monitors_join(stage: Stage) -> None:
    """The maintainer lists three monitors in new rosters, unless it has done so already."""
    world, fleet = stage.world, stage.fleet
    if fleet.monitors:
        return
    network = world.copy_release("maintainer") / world.network_file.name
    files = [f"--network={network}", f"--key={world.maintainer_key_file}"]
    for _ in range(3):
        monitor = fleet.add_monitor()
        made = await Client(monitor).command(["monitor", "init"], expect="ok")
        if not made.ok:
            raise StuckError("a monitor got no key")
        await monitor.start()
        stage.keep(watch_monitor(monitor))
        entry = f"{monitor.name},{made.reply['key']},{LOOPBACK}:{monitor.peer_port}"
        args = ["roster", "add-monitor", entry, *files]
        await Client(fleet.anchor).command(args, "/v1/roster", expect="ok")


async def outages_are_timed(stage: Stage) -> None:
    """Two providers die and one hangs, while laptops wake. Then three others do, at once."""
    await monitors_join(stage)
    laptops = [stage.guest(f"napper{number}", hooked=True) for number in range(4)]
    await start_all(laptops)
    await stage.await_service()
    providers = stage.fleet.providers
    for hung, *dead in (providers[4:], providers[1:4]):
        ends = time.time() + _OUTAGE_S
        await stop_all(dead, "kill")
        await hung.freeze()
        naps = asyncio.gather(*(_nap(stage, laptop, ends) for laptop in laptops))
        try:
            await must("every monitor to time three outages", lambda: _report(stage, 3))
        finally:
            await naps
            hung.thaw()
            await start_all(dead)


async def monitors_fail(stage: Stage) -> None:
    """Monitors are killed and paused while one provider is dead, and two stale ones are near."""
    await monitors_join(stage)
    fleet = stage.fleet
    await fleet.providers[4].stop("kill")
    wakes = asyncio.create_task(stale_providers_answer_first(stage))
    await asyncio.gather(wakes, *(_fail(stage, monitor, wakes) for monitor in fleet.monitors))
    await fleet.providers[4].start()


async def _report(stage: Stage, outages: int) -> bool:
    """Whether every monitor reports at least that many."""
    for monitor in stage.fleet.monitors:
        status, reply = await fetch(monitor.api_port, "/v1/monitor", None, {})
        if status != 200 or sum(bool(entry["outage"]) for entry in reply["providers"]) < outages:
            return False
    return True


async def _nap(stage: Stage, laptop: Host, ends: float) -> None:
    dice = stage.world.dice(f"naps of {laptop.name}")
    while time.time() < ends:
        laptop.lose_connections()
        await asyncio.sleep(0.3)
        await pause(laptop, dice.uniform(4, 12))
        await asyncio.sleep(dice.uniform(3, 12))


async def _fail(stage: Stage, monitor: Host, until: asyncio.Task[None]) -> None:
    dice = stage.world.dice(f"faults of {monitor.name}")
    while (await asyncio.wait([until], timeout=dice.uniform(5, 45)))[1]:
        if dice.random() < 0.5:
            await monitor.stop(stage.faults.any_ending(monitor))
            await asyncio.sleep(dice.choice([0, 2, 15]))
            await monitor.start()
        else:
            await monitor.freeze()
            await asyncio.sleep(dice.choice([0.5, 2, 7, 15]))
            monitor.thaw()


MONITORS = Run(
    "monitors",
    Setting(providers_hooked=True, guests=15),
    [monitors_join, outages_are_timed, monitors_fail],
)
