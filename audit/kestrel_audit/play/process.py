"""Child processes that cannot outlive the player."""

import asyncio
import os
from asyncio.subprocess import PIPE, Process
from collections.abc import Awaitable, Callable, Mapping
from contextlib import suppress
from pathlib import Path

PASSPHRASE = "correct horse"


class StuckError(Exception):
    """The product did not do something that an act needs in order to go on."""


async def spawn(
    binary: Path,
    args: list[str],
    log: Path,
    *,
    capture: bool = False,
    settings: Mapping[str, str] = {},
) -> Process:
    """Its standard error is appended to `log`, and its output too unless that is captured.

    Settings go by the environment, where an older build ignores those that it does not know.
    """
    env = {name: value for name, value in os.environ.items() if not name.startswith("KESTREL_")}
    env |= {"KESTREL_LOG": "info", "KESTREL_PASSPHRASE": PASSPHRASE, **settings}
    with log.open("ab") as file:
        return await asyncio.create_subprocess_exec(
            *("setpriv", "--pdeathsig", "KILL", str(binary), *args),
            stdin=PIPE,
            stdout=PIPE if capture else file,
            stderr=file,
            env=env,
            start_new_session=True,
        )


async def end(process: Process) -> None:
    with suppress(ProcessLookupError):
        process.kill()
    await process.wait()


def is_frozen(process: Process) -> bool:
    """Whether none of its threads can run."""
    try:
        stats = [path.read_text() for path in Path(f"/proc/{process.pid}/task").glob("*/stat")]
    except OSError:
        return False
    return all(stat.rpartition(")")[2].split()[0] in "TZ" for stat in stats)


async def until(condition: Callable[[], Awaitable[bool]], seconds: float, gap: float = 0.2) -> bool:
    """Waits for a condition, and says whether it came in time."""
    deadline = asyncio.get_running_loop().time() + seconds
    while not await condition():
        if asyncio.get_running_loop().time() > deadline:
            return False
        await asyncio.sleep(gap)
    return True
