"""Providers that disagree about the chain, and providers that have lied and been repaired."""

import asyncio

from ..chain import LIGHT
from ..fleet import start_all, stop_all
from ..setting import Setting
from ..stage import Stage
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
REPAIR = Run(
    "repair", Setting(nodes=8, traders=0, copyists=0, rough_mining=False), [liars_are_repaired]
)
