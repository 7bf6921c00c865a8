"""Providers whose tips are old, however freshly they sign them."""

import asyncio

from ..chain import EMPTY, FullNode
from ..faults import pause
from ..fleet import start_all, stop_all
from ..setting import Setting
from ..stage import Stage
from .run import Run

_TIP_AGE_S = 6060
_SHORT_SPACING_S = 6


async def tip_is_old(stage: Stage) -> None:
    """The last block is over 100 minutes old. Nodes restart, and more old blocks drip in."""
    chain, nodes = stage.chain, stage.fleet.nodes
    archivist = FullNode(stage.world, 3, f"--clock-offset-s=-{_TIP_AGE_S}")
    await archivist.start()
    try:
        await chain.main.hear(archivist)
        await asyncio.sleep(8)
        await stop_all(nodes[::2], "kill")
        await start_all(nodes)
        for _ in range(8):
            await asyncio.sleep(2)
            await archivist.call("lab_mine", {"load": EMPTY})
        await asyncio.sleep(4)
    finally:
        await archivist.kill()
    # A chain that is alive again has more than one recent block.
    await chain.mine(12, EMPTY)


async def stale_providers_answer_first(stage: Stage) -> None:
    """Two stuck providers are near and the honest ones far. Laptops miss 8 blocks and more."""
    fleet = stage.fleet
    stuck, far = fleet.providers[5:], fleet.providers[:5]
    laptops = [stage.guest(f"laptop{number}", hooked=True) for number in range(8)]
    for number, laptop in enumerate(laptops):
        laptop.set_line(8, 1.5, delay_ms=150 + 30 * number)
    await start_all(laptops)
    for provider in far:
        provider.set_line(100, 100, delay_ms=450)
    await stage.await_service()
    for absence_s, behind in ((12, 3400), (50, 40)):
        for provider in stuck:
            provider.lie([{"stale": {"blocks": behind}}])
        await stop_all(laptops[:2], "kill")
        # A laptop that sleeps loses its connections, and so has no news waiting when it wakes.
        for laptop in laptops[2:]:
            laptop.lose_connections()
        await asyncio.sleep(0.3)
        sleeping = asyncio.gather(*(pause(laptop, absence_s) for laptop in laptops[2:]))
        await asyncio.sleep(2)
        async with stage.chain.turn:
            await stage.chain.mine(8)
        await sleeping
        await start_all(laptops)
        await asyncio.sleep(15)
        for provider in stuck:
            provider.be_honest()
        await asyncio.sleep(5)


async def providers_freeze(stage: Stage) -> None:
    """Every provider goes on signing one tip, while a later block comes now and then."""
    chain = stage.chain
    for number in range(4):
        await stage.guest(f"watcher{number}").start()
    await asyncio.sleep(10)
    async with chain.turn:
        await asyncio.sleep(5)
        for provider in stage.fleet.providers:
            provider.lie(["frozen"])
        for gap_s in (65, 45, 40):
            await asyncio.sleep(gap_s)
            await chain.mine()
        await asyncio.sleep(5)
        for provider in stage.fleet.providers:
            provider.be_honest()
    await asyncio.sleep(15)


STALE = Run(
    "stale",
    Setting(providers_hooked=True, tip_age_s=_TIP_AGE_S),
    [stale_providers_answer_first],
    prelude=[tip_is_old],
)
FROZEN = Run(
    "frozen", Setting(providers_hooked=True, spacing_s=_SHORT_SPACING_S), [providers_freeze]
)
