"""Clients that only look, for as long as the run lasts."""

import asyncio
import json
import time
from contextlib import suppress
from itertools import count

from ..record import Event, Recorder, Stall
from .client import Client
from .host import Host
from .http import stream

HISTORY = "/v1/wallet/history?limit=10000"
_READINGS = ["/v1/wallet", "/v1/wallet/balance", HISTORY]
# An export names no block, so the histories on either side of it say which it is of.
WALLET_ROUTES = [*_READINGS, "/v1/wallet/history.csv", HISTORY, "/v1/wallet/outputs"]
_STALL_S = 1
# Wrong answers are likeliest just after a start or a wake, so clients then ask more often.
_EAGER_S = 2.5


def balances_route(host: Host) -> str:
    return "/v1/balances?" + "&".join(f"address={a}" for a in host.world.busy_addresses)


async def _rest(host: Host, seconds: float) -> None:
    deadline = time.time() + seconds
    await asyncio.sleep(seconds / 8)
    while time.time() < deadline and time.time() - host.awake_since > _EAGER_S:  # noqa: ASYNC110
        await asyncio.sleep(0.05)


async def watch_stalls(recorder: Recorder) -> None:
    while True:
        began = time.time()
        await asyncio.sleep(0.1)
        if (now := time.time()) - began > _STALL_S:
            recorder.add(Stall(now, now - began))


async def watch_node(host: Host, gap_s: float = 0.4) -> None:
    client = Client(host)
    for turn in count():
        balances = await client.call(balances_route(host))
        # An owner accepts the providers' time only if the clock really is fast.
        if balances.code == "clock" and host.has_fast_clock:
            await client.call("/v1/clock/accept", {})
        if turn % 2 == 0:
            await client.call("/v1/status")
        if turn % 16 == 0:
            await client.call("/v1/providers")
        if not host.turn.locked():
            async with host.turn:
                await host.revive()
        await _rest(host, gap_s)


async def watch_monitor(host: Host) -> None:
    while True:
        await Client(host).call("/v1/monitor")
        await asyncio.sleep(1)


async def watch_wallet(host: Host) -> None:
    client = Client(host)
    for turn in count():
        for route in _READINGS if turn % 5 else WALLET_ROUTES:
            await client.call(route)
        await _rest(host, 1.2)


async def follow_events(host: Host) -> None:
    """Reads one wallet's events from the first, across restarts."""
    last, read = "0", 0
    while True:
        headers = Client(host).authorization() | {"Last-Event-ID": last}
        opened = time.time()
        with suppress(OSError):
            async with stream(host.api_port, "/v1/wallet/events", None, headers) as (_, lines):
                async for line in lines:
                    if line.startswith(b"data:") and line.endswith(b"\n"):
                        data = json.loads(line.removeprefix(b"data:"))
                        # An older build's events have no cursor, so its streams begin anew.
                        if last != "0" or data["number"] > read:
                            host.world.recorder.add(Event(host.name, opened, time.time(), data))
                            last, read = data.get("cursor", "0"), data["number"]
        await asyncio.sleep(0.2)
