"""Providers lie about the index's root, while wallets are paid in their sleep and are restored."""

import asyncio
import time
from collections.abc import Sequence
from functools import partial

from ..client import Client
from ..faults import pause
from ..host import Host
from ..owner import Owner
from ..process import StuckError, until
from ..setting import Setting
from ..stage import Stage
from .monitors import monitors_join
from .run import Run

# The liars that truncate all sign one root, of an index of empty blocks.
_LIES = ("truncate", "false-annex", "no-annex", "ignore-some-wallets")
_LIE_S = 25
# The longest blame, and time for a heartbeat.
_BLAME_S = 660
# The most blocks that a sleeper misses. A wallet reads a short gap itself, and not a long one.
_GAPS = (1, 1, 3, 40, 150)


async def few_roots_are_false(stage: Stage) -> None:
    """Three providers of seven sign a root that hides every deposit, a random root, or none."""
    await _lie_to_sleepers(stage, stage.fleet.liars, "few")


async def most_roots_are_false(stage: Stage) -> None:
    """Six of seven do so, beside three monitors. Then their blame must lapse."""
    fleet = stage.fleet
    await monitors_join(stage)
    await _lie_to_sleepers(stage, fleet.providers[1:], "most")
    # Blamed providers certify nothing, so the faults are not over while most of them are blamed.
    waits = (until(partial(_trusts_most, h), _BLAME_S, 2) for h in fleet.nodes + fleet.guests)
    if not all(await asyncio.gather(*waits)):
        raise StuckError(f"a node blamed most providers for over {_BLAME_S} s")


async def _trusts_most(host: Host) -> bool:
    call = await Client(host).call("/v1/providers")
    standings = [entry["standing"] for entry in call.reply["providers"]] if call.ok else []
    return 2 * standings.count("blamed") < len(standings)


async def _lie_to_sleepers(stage: Stage, liars: Sequence[Host], name: str) -> None:
    sleepers = [await stage.guest_wallet(f"{name}{n}", coins=1, hooked=True) for n in range(3)]
    copyist = stage.guest_owner(f"{name}-copy")
    await stage.await_service()
    for number, lie in enumerate(_LIES):
        for liar in liars:
            liar.lie([lie])
        ends = time.time() + _LIE_S
        copyist.words = sleepers[number % len(sleepers)].words
        naps = (_be_paid_asleep(stage, sleeper, lie, ends) for sleeper in sleepers)
        await asyncio.gather(copyist.restore("words"), *naps)
    for liar in liars:
        liar.be_honest()


async def _be_paid_asleep(stage: Stage, sleeper: Owner, lie: str, ends: float) -> None:
    dice = stage.world.dice(f"naps of {sleeper.host.name} beside {lie}")

    async def pay(script: str) -> None:
        await asyncio.sleep(1)
        async with stage.chain.turn:
            await stage.chain.pay(script, sats=dice.randrange(10_000, 1_000_000))
            await stage.chain.mine(dice.choice(_GAPS))

    while time.time() < ends:
        if addresses := await sleeper.addresses(fresh=True):
            await asyncio.gather(pause(sleeper.host, 5), pay(addresses["coin_script"]))
        await asyncio.sleep(dice.uniform(5, 12))


ROOTS = Run("roots", Setting(providers_hooked=True), [few_roots_are_false, most_roots_are_false])
