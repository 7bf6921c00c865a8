"""Providers that disagree about the chain, and providers that have lied and been repaired."""

import asyncio
from contextlib import AsyncExitStack

from ..chain import LIGHT, FullNode
from ..faults import pause
from ..fleet import start_all, stop_all
from ..setting import Setting
from ..stage import Stage
from .full_nodes import behind_proxies
from .run import Run

# Ten minutes, and time for some readings after them.
_REPAIR_S = 660


async def invalid_branch_leads_far(stage: Stage) -> None:
    """One provider backs an invalid branch that leads by 8 and then by 30, and six dissent."""
    await _outrun(stage, [(8, 0, 26), (22, 0, 12)])


async def invalid_branch_leads_for_long(stage: Stage) -> None:
    """The invalid branch gains 132 blocks, while the dissenters' side gains a sixth as many."""
    await _outrun(stage, [(6, 1, 1.5)] * 22)


async def _outrun(stage: Stage, steps: list[tuple[int, int, float]]) -> None:
    """Each step mines some invalid blocks and some valid ones, and then waits."""
    chain, backer = stage.chain, stage.fleet.liars[0]
    name = f"holder{len(stage.fleet.guests)}"
    holder = await stage.guest_wallet(name, tokens=[5000])
    latecomer = stage.guest(f"after-{name}")
    backer.lie(["invalid-blocks"])
    # An honest provider counts once it has been up for 20 s.
    await asyncio.sleep(22)
    async with chain.turn:
        await chain.catch_up(chain.lying)
        first = {"parent": await chain.tip(), "invalid": True}
        for number, (invalid, valid, wait_s) in enumerate(steps):
            order = {"blocks": invalid, "load": LIGHT} | ({} if number else first)
            await chain.lying.call("lab_mine", order)
            if valid:
                await chain.mine(valid, LIGHT)
            await asyncio.sleep(wait_s)
            await latecomer.start()
            await holder.attempt("/v1/wallet/sell", {"tokens": "9", "price": "90000"})
        await chain.mine(sum(invalid - valid for invalid, valid, _ in steps) + 1, LIGHT)
    await asyncio.sleep(20)
    backer.be_honest()


async def dissenters_side_is_dead(stage: Stage) -> None:
    """The full node of four providers rejects every new block, and nobody mines on its side.

    After 100 blocks in conflict, work has to overrule them.
    """
    chain, dissenters = stage.chain, stage.fleet.providers[3:]
    outdated = FullNode(stage.world, 3)
    await stage.await_service()
    async with AsyncExitStack() as stack:
        await outdated.start()
        stack.push_async_callback(outdated.kill)
        async with chain.turn:
            await outdated.copy_blocks(chain.main)
            proxies = await stack.enter_async_context(behind_proxies(stage, dissenters, outdated))
            for dissenter, proxy in proxies.items():
                dissenter.note("lie", ["false-dissent", "frozen"])
                proxy.rejects_blocks = True
            await asyncio.sleep(3)
            for _ in range(45):
                await chain.mine(3, LIGHT)
                await asyncio.sleep(0.7)
        await asyncio.sleep(45)
    for dissenter in dissenters:
        dissenter.note("honest")


async def providers_babble(stage: Stage) -> None:
    """Three providers and the lying relays sign and send anything, while nodes start and wake."""
    fleet = stage.fleet
    laptops = [stage.guest(f"laptop{number}") for number in range(6)]
    await stage.await_service()
    for plot, liar in enumerate(fleet.liars + fleet.lying_relays):
        liar.lie(["babble"], plot=plot)
    for rest_s in (10, 10, 70):
        await start_all(laptops)
        await asyncio.gather(*(pause(laptop, 4) for laptop in laptops[:3]))
        await asyncio.sleep(rest_s)
        await stop_all(laptops[3:], "kill")
    for liar in fleet.liars + fleet.lying_relays:
        liar.be_honest()


async def liars_are_repaired(stage: Stage) -> None:
    """Three providers are caught again and again while no other is up, and then lie no more."""
    fleet = stage.fleet
    await start_all([stage.guest(f"witness{number}") for number in range(4)])
    await asyncio.sleep(5)
    await stop_all(fleet.honest, "kill")
    for liar in fleet.liars:
        liar.lie(["corrupt"])
    await asyncio.sleep(120)
    await start_all(fleet.honest)
    await asyncio.sleep(5)
    for liar in fleet.liars:
        liar.be_honest()
    await asyncio.sleep(_REPAIR_S)


DISSENT = Run("dissent", Setting(), [invalid_branch_leads_far, invalid_branch_leads_for_long])
LIARS = Run("liars", Setting(), [dissenters_side_is_dead, providers_babble])
REPAIR = Run(
    "repair", Setting(nodes=8, traders=0, copyists=0, rough_mining=False), [liars_are_repaired]
)
