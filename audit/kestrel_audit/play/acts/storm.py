"""The large run: events that hit many hosts at once, while providers too fail and lie at random."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from functools import partial

from .. import damage
from ..chain import MEAN
from ..client import Client
from ..faults import pause
from ..fleet import start_all, stop_all
from ..host import Host
from ..probe import probe
from ..process import PASSPHRASE
from ..setting import Setting
from ..stage import Stage, holding
from .run import Run


async def stated_outcomes(stage: Stage) -> None:
    await stage.traders[0].owner.unlock()
    await probe(stage.traders[0].owner)


async def rough_chain(stage: Stage) -> None:
    chain = stage.chain
    for event in (
        partial(chain.reorganise, 6, full=True),
        partial(chain.mine, 110),
        partial(chain.reorganise, 25),
    ):
        async with chain.turn:
            await event()
        await asyncio.sleep(12)


async def blackout(stage: Stage) -> None:
    """Everything ends. The nodes return first, and answer from their disks alone."""
    fleet = stage.fleet
    async with holding(fleet.hosts):
        await asyncio.gather(*(host.stop(stage.faults.any_ending(host)) for host in fleet.hosts))
        await stage.change_build()
        await start_all(fleet.nodes + fleet.lying_relays)
        await asyncio.sleep(4)
        await start_all(fleet.providers)


async def providers_sleep(stage: Stage) -> None:
    sleepers = stage.fleet.honest[1:] + stage.fleet.liars
    async with holding(sleepers):
        await asyncio.gather(*(pause(host, 7) for host in sleepers))


async def new_roster(stage: Stage) -> None:
    world = stage.world
    edited, signed = world.work / "edited.toml", world.work / "roster.toml"
    text = world.network_file.read_text()
    edited.write_text(text.replace("number = 1", "number = 2").replace('"p1"', '"renamed"'))
    client = Client(stage.fleet.anchor)
    files = [f"--network={edited}", f"--key={world.maintainer_key_file}", f"--out={signed}"]
    await client.command(["roster", "sign", *files], expect="ok")
    await client.command(["roster", "publish", str(signed)], "/v1/roster", expect="ok")


async def reproduce_release(stage: Stage) -> None:
    world = stage.world
    args = ["snapshot", "verify", str(world.release_file), f"--network={world.network_file}"]
    args += ["--reproduce", f"--data-dir={world.work / 'reproduced'}"]
    await Client(stage.fleet.anchor).command(args, expect="ok")


async def full_node_restarts(stage: Stage) -> None:
    """It comes back with only the history, and catches up under its provider."""
    spare = stage.chain.spare
    stage.fleet.on_spare.note("lose_full_node")
    await spare.kill()
    await asyncio.sleep(5)
    await spare.start()
    await spare.hear(stage.chain.main)
    await _regain_spare(stage)


async def relays_lose_their_ledgers(stage: Stage) -> None:
    relays = stage.fleet.relays
    async with holding(relays):
        await stop_all(relays, "kill")
        for relay in relays:
            damage.wipe_ledger(relay)
        await start_all(relays)


async def full_node_hangs(stage: Stage) -> None:
    """One node hears only that full node's provider, and nobody lies about the tip."""
    fleet = stage.fleet
    async with _providers(stage), fleet.hermit.turn:
        for liar in fleet.liars:
            liar.lie(["corrupt"])
        fleet.hermit.cut(fleet.listeners, [fleet.on_spare])
        await asyncio.sleep(10)
        fleet.on_spare.note("hang_full_node")
        await stage.chain.spare.hang(65)
        await _regain_spare(stage)
        fleet.hermit.heal()


async def invalid_branches(stage: Stage) -> None:
    """The liars back a branch that full nodes reject, while it leads by 1 to 5 blocks."""
    chain = stage.chain
    async with _providers(stage):
        for liar in stage.fleet.liars:
            liar.lie(["invalid-blocks"])
        # An honest provider counts once it has been up for 20 s.
        await asyncio.sleep(22)
        for lead in (1, 2, 5):
            async with chain.turn:
                await chain.catch_up(chain.lying)
                order = {"blocks": lead, "load": MEAN, "invalid": True}
                await chain.lying.call("lab_mine", order | {"parent": await chain.tip()})
                await asyncio.sleep(5)
                await chain.mine(lead + 1)
            await asyncio.sleep(3)


async def providers_dwindle(stage: Stage) -> None:
    """Only liars are left, then nobody, and then one honest provider among the liars."""
    fleet = stage.fleet
    async with _providers(stage):
        await stop_all(fleet.honest, "kill")
        for lie in ("omit", "cover-up", "wrong-ledger-hash"):
            for liar in fleet.liars:
                liar.lie([lie])
            await asyncio.sleep(12)
        await stop_all(fleet.liars, "kill")
        await asyncio.sleep(57)
        await asyncio.gather(*map(_try_to_sell, fleet.traders))
        await asyncio.sleep(4)
        for liar, lie in zip(fleet.liars, ("omit", "truncate", "frozen"), strict=True):
            liar.lie([lie])
        await start_all([fleet.anchor, *fleet.liars])
        await asyncio.sleep(70)
        await start_all(fleet.honest)


async def _regain_spare(stage: Stage) -> None:
    await stage.chain.catch_up(stage.chain.spare)
    stage.fleet.on_spare.note("regain_full_node")


async def _try_to_sell(host: Host) -> None:
    """The traders themselves may be busy repeating older orders."""
    async with host.turn:
        client = Client(host)
        await client.call("/v1/wallet/unlock", {"passphrase": PASSPHRASE})
        await client.call("/v1/wallet/sell", {"tokens": "9", "price": "9000"}, key="alone")


@asynccontextmanager
async def _providers(stage: Stage) -> AsyncIterator[None]:
    stage.faults.spare_providers = True
    async with holding(stage.fleet.providers):
        yield
    stage.faults.spare_providers = False


_RESTS_S = {
    rough_chain: 70,
    blackout: 20,
    providers_sleep: 10,
    new_roster: 10,
    reproduce_release: 0,
    full_node_restarts: 0,
    relays_lose_their_ledgers: 20,
    full_node_hangs: 40,
    invalid_branches: 0,
    providers_dwindle: 10,
}
STORM = Run(
    "storm",
    Setting(
        nodes=60,
        traders=8,
        copyists=4,
        guests=0,
        fault_gap_s=0.5,
        providers_fail=True,
        acts_upgrade=True,
    ),
    list(_RESTS_S),
    quiet_acts=[stated_outcomes],
    rests_s=dict(_RESTS_S.items()),
    tail_s=40,
)
