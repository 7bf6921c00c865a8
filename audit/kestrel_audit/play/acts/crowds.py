"""More nodes than the providers' lines can greet, and more callers than a node's API can hold."""

import asyncio
from contextlib import suppress

from ..chain import EMPTY
from ..fleet import start_all, stop_all
from ..http import LOOPBACK
from ..setting import Setting
from ..stage import Stage
from .run import Run

_CROWD = 150
# Each node's share of a provider's uplink is that of 10,000 nodes on 5 Mbit/s.
_UPLINK_MBIT = 5 * _CROWD / 10_000
_CALLERS = 3000
# Just under the stated limit, and far over it.
_HEAD_BYTES = (60_000, 380_000)


async def crowd_arrives(stage: Stage) -> None:
    crowd = [stage.guest(f"c{number}", relay=number % 5 == 0, gap_s=4) for number in range(_CROWD)]
    # They catch up first, so that the narrow lines have to carry greetings and no history.
    for host in crowd:
        await host.start()
    for host in crowd:
        await stage.await_synced(host)
    await stop_all(crowd, "stop")
    # Following the chain costs a provider the same on any line, so blocks keep their real pace.
    async with stage.chain.turn:
        await _set_uplinks(stage, _UPLINK_MBIT)
        await stage.await_service()
        await stage.chain.mine(load=EMPTY)
        await start_all(crowd)
        await asyncio.sleep(stage.world.setting.spacing_s)
        await stage.chain.mine(load=EMPTY)
        await asyncio.sleep(37)
    await _set_uplinks(stage, 100)


async def _set_uplinks(stage: Stage, mbit: float) -> None:
    """Each provider restarts with its cap just under its line, as the manual advises."""
    providers = stage.fleet.providers
    await stop_all(providers, "stop")
    for provider in providers:
        provider.set_line(100, mbit, delay_ms=40)
        provider.upload_cap_mbit = 0.95 * mbit
    await start_all(providers)


async def callers_never_finish(stage: Stage) -> None:
    """Thousands of requests with long headers and no token stay open on a node's own API."""
    owner = await stage.guest_wallet("crowded")
    writers = []
    for number in range(_CALLERS):
        with suppress(OSError):
            _, writer = await asyncio.open_connection(LOOPBACK, owner.host.api_port)
            writers.append(writer)
            writer.write(b"GET /v1/status HTTP/1.1\r\nX: " + b"x" * _HEAD_BYTES[number % 2])
            await writer.drain()
    await owner.client.call("/v1/wallet/balance", expect="ok")
    owner.host.note_memory()
    for writer in writers:
        writer.close()


CROWD = Run(
    "crowd",
    Setting(traders=0, copyists=0, guests=_CROWD + 1, providers_hooked=True, rough_mining=False),
    [callers_never_finish, crowd_arrives],
)
