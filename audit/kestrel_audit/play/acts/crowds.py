"""More nodes at once than the providers' lines can greet."""

import asyncio

from ..fleet import start_all, stop_all
from ..setting import Setting
from ..stage import Stage
from .run import Run

_CROWD = 150
# Each node's share of a provider's uplink is that of 10,000 nodes on 5 Mbit/s.
_UPLINK_MBIT = 5 * _CROWD / 10_000


async def crowd_arrives(stage: Stage) -> None:
    crowd = [stage.guest(f"c{number}", gap_s=4) for number in range(_CROWD)]
    # They catch up first, so that the narrow lines have to carry greetings and no history.
    for host in crowd:
        await host.start()
    for host in crowd:
        await stage.await_synced(host)
    await stage.await_service()
    await stop_all(crowd, "stop")
    for provider in stage.fleet.providers:
        provider.set_line(100, _UPLINK_MBIT, delay_ms=40)
    await start_all(crowd)
    await asyncio.sleep(100)
    for provider in stage.fleet.providers:
        provider.set_line(100, 100, delay_ms=20)


CROWD = Run(
    "crowd",
    Setting(traders=0, copyists=0, guests=_CROWD, providers_hooked=True, rough_mining=False),
    [crowd_arrives],
)
