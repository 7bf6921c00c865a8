"""Plays one run, and writes its record."""

import asyncio
import shutil
import sys
import time
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from .. import record
from .acts.run import Act, Run
from .chain import BaseChain
from .fleet import Fleet, stop_all
from .process import StuckError
from .stage import Stage
from .world import World


@dataclass(frozen=True)
class Job:
    run: Run
    # The run starts on `first_binary`, and changes over to `binary` if that is another.
    binary: Path
    first_binary: Path
    out: Path
    seed: int
    port: int
    keeps_folders: bool


def play(job: Job) -> None:
    asyncio.run(_play(job))
    if not job.keeps_folders:
        shutil.rmtree(job.out / "work")


async def _play(job: Job) -> None:
    run, work, logs = job.run, job.out / "work", job.out / "logs"
    work.mkdir(parents=True)
    logs.mkdir()
    recorder = record.Recorder(job.out / record.FILE)
    world = World(run.setting, job.first_binary, job.seed, work, logs, recorder, job.port)
    chain = BaseChain(world)
    fleet = Fleet(world, chain)
    try:
        async with asyncio.TaskGroup() as tasks:
            stage = Stage(world, chain, fleet, tasks, job.binary)
            _say(run, "starting the network")
            await stage.start()
            if run.prelude and not run.setting.acts_upgrade:
                await stage.upgrade()
            await _perform(run, run.prelude, stage)
            await stage.fund_traders()
            await _perform(run, run.quiet_acts, stage)
            async with stage.under_load():
                if not run.setting.acts_upgrade:
                    await stage.upgrade()
                await _perform(run, run.acts, stage)
                await stage.upgrade()
                await asyncio.sleep(run.tail_s)
                _say(run, "calming down")
            await stage.close()
        await chain.record_blocks()
        _say(run, "done")
    finally:
        await stop_all(fleet.hosts, "kill")
        await chain.kill()
        for host in fleet.hosts:
            host.note_restarts()
        recorder.close()


async def _perform(run: Run, acts: Iterable[Act], stage: Stage) -> None:
    for act in acts:
        await asyncio.sleep(run.rests_s.get(act, 0))
        _say(run, act.__name__)
        began, stuck = time.time(), None
        try:
            await act(stage)
        except StuckError as error:
            stuck = str(error)
            _say(run, f"stuck: {stuck}")
        stage.world.recorder.add(record.Played(act.__name__, began, time.time(), stuck))


def _say(run: Run, text: str) -> None:
    print(time.strftime("%H:%M:%S"), f"{run.name}: {text}", file=sys.stderr, flush=True)
