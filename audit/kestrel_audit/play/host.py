"""A node or provider through all its processes. All that is done to it goes into the record."""

import asyncio
import json
import signal
import time
from asyncio.subprocess import Process
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

from ..record import Change, Json, What
from .chain import FullNode
from .http import LOOPBACK, fetch
from .process import end, is_frozen, spawn, until
from .world import World, write_key

_PATIENCE_S = 60
# What the largest proof needs. Those of a run's small blocks take a tenth of that.
_PROVER_MB = 7200
_RESTARTED = "started again because a mapped file could not be read"


def _line(down_mbit: float, up_mbit: float, delay_ms: int) -> Json:
    return {
        "down_bytes_per_s": round(down_mbit * 125_000),
        "up_bytes_per_s": round(up_mbit * 125_000),
        "delay": {"secs": 0, "nanos": delay_ms * 1_000_000},
    }


def restarts_in_place(log: Path) -> list[float]:
    with log.open(errors="replace") as lines:
        stamps = [line.split()[0] for line in lines if _RESTARTED in line]
    return [datetime.fromisoformat(stamp).timestamp() for stamp in stamps]


@dataclass
class Post:
    """A provider's place in the roster, and its full nodes."""

    index: int
    full_node: FullNode
    lying_full_node: FullNode | None = None


class Host:
    """A hooked host is the lab's process, whose clock, disk, line and honesty can be turned.

    Any other is the plain `kestrel node`, `kestrel provider run` or `kestrel monitor run`.
    """

    def __init__(
        self, world: World, name: str, *, hooked: bool, relay: bool, post: Post | None = None
    ) -> None:
        self.world, self.name, self.hooked, self.relay, self.post = world, name, hooked, relay, post
        self.api_port, self.peer_port = world.take_port(), world.take_port()
        self.folder = world.work / name
        self.log = world.logs / f"{name}.log"
        # Held by whoever stops, pauses or starts it.
        self.turn = asyncio.Lock()
        self.awake_since = 0.0
        # Whether it was last told to start, and not to stop.
        self.is_wanted = False
        self.is_monitor = False
        # These six take effect at its next start. A release is a folder with its files.
        self.release = world.work
        self.is_archive = False
        self.proves = False
        self.older_binary: Path | None = None
        self.upload_cap_mbit: float = 95 if post else 19
        self.proxy_address: str | None = None
        self._process: Process | None = None
        self._is_starting = False
        self._conditions: Json = {
            "speed": _line(100, 100, 20),
            "unreachable": [],
            "clock_offset_s": 0,
            "disk_full": False,
            "lying": None,
        }

    @property
    def network_file(self) -> Path:
        return self.release / self.world.network_file.name

    def note(self, what: What, detail: Sequence[str] = ()) -> None:
        self.world.recorder.add(Change(time.time(), self.name, what, list(detail)))

    async def start(self) -> None:
        self.is_wanted = True
        if not self._process and not self._is_starting:
            self._is_starting = True
            await self._begin()
            self._is_starting = False

    async def _begin(self) -> None:
        self.folder.mkdir(exist_ok=True)
        self.note_proofs()
        self.note("start")
        self.awake_since = time.time()
        settings = {"KESTREL_PROVER_MB": str(_PROVER_MB * self.proves)}
        if self.world.setting.needs_proofs:
            settings["KESTREL_RUN_PROOFS"] = "true"
        binary = self.older_binary or self.world.binary
        self._process = process = await spawn(
            binary, self._arguments(), self.log, settings=settings
        )
        if self.hooked:
            self._tell(self._launch())

        async def has_begun() -> bool:
            ended = process.returncode is not None
            return ended or (await fetch(self.api_port, "/v1/status", None, {}))[0] != 0

        if not await until(has_begun, _PATIENCE_S, gap=0.02) or process.returncode is not None:
            await self._bury("it did not start")
        else:
            self.note("up")

    async def revive(self) -> None:
        """Starts it again if it has died by itself."""
        is_dead = not self._process or self._process.returncode is not None
        if self.is_wanted and is_dead and not self._is_starting:
            await self.stop("kill")
            await self.start()

    async def stop(self, how: What) -> None:
        """Ends the process by `stop`, `kill` or `power_cut`."""
        self.is_wanted = False
        if not (process := self._process):
            return
        if process.returncode is not None:
            await self._bury(f"status {process.returncode}")
            return
        self.note(how)
        if how == "power_cut":
            self._tell({"LosePower": {"seed": self.world.dice(str(process.pid)).getrandbits(63)}})
        elif how == "stop" and self.hooked:
            self._tell("Stop")
        else:
            process.send_signal(signal.SIGTERM if how == "stop" else signal.SIGKILL)
        try:
            await asyncio.wait_for(process.wait(), _PATIENCE_S)
        except TimeoutError:
            await self._bury("it did not stop")
        else:
            self._process = None
            self.note("down")

    async def freeze(self) -> None:
        if (process := self._process) and process.returncode is None:
            self.note("pause")
            process.send_signal(signal.SIGSTOP)
            while process.returncode is None and not is_frozen(process):  # noqa: ASYNC110
                await asyncio.sleep(0.005)
            self.note("frozen")

    def thaw(self) -> None:
        self.note("resume")
        self.awake_since = time.time()
        if self._process and self._process.returncode is None:
            self._process.send_signal(signal.SIGCONT)
        if self._conditions.get("is_asleep"):
            self._set(is_asleep=False)

    def lose_connections(self) -> None:
        """Ends its TCP connections, and drops its datagrams until it is thawed."""
        self._set(is_asleep=True)
        self._tell("BreakConnections")

    def note_memory(self) -> None:
        """Records the most that its process has had in memory, in kilobytes."""
        if self._process and self._process.returncode is None:
            status = Path(f"/proc/{self._process.pid}/status").read_text()
            self.note("memory", status.partition("VmHWM:")[2].split()[:1])

    def rests_on_proofs(self) -> bool:
        """Whether it has replayed a proven run, and providers have agreed with the result."""
        return any(self.folder.glob("confirmed-*"))

    def note_proofs(self) -> None:
        """Records what its folder says of the run proofs that it has met, if anything."""
        evidence = [path.name for path in self.folder.glob("false-proof-*")]
        if evidence or self.rests_on_proofs():
            self.note("proofs", evidence)

    def note_restarts(self) -> None:
        """Records every restart in place, which keeps the process id and shows only in the log."""
        for at in restarts_in_place(self.log) if self.log.exists() else ():
            self.world.recorder.add(Change(at, self.name, "restart_in_place"))

    def set_line(self, down_mbit: float, up_mbit: float, *, delay_ms: int) -> None:
        self._set(speed=_line(down_mbit, up_mbit, delay_ms))

    @property
    def has_fast_clock(self) -> bool:
        return bool(self._conditions["clock_offset_s"] > 0)

    def set_clock(self, offset_s: int) -> None:
        self.note("clock", [str(offset_s)])
        self._set(clock_offset_s=offset_s)

    def set_disk_full(self, full: bool) -> None:
        self.note("fill_disk" if full else "free_disk")
        self._set(disk_full=full)

    def cut(self, listeners: Sequence["Host"], keep: Sequence["Host"]) -> None:
        """Of all the listeners, it can dial only those to keep. Bytes to the rest just wait."""
        self.note("cut", [host.name for host in keep])
        self._set(unreachable=[f"{LOOPBACK}:{h.peer_port}" for h in listeners if h not in keep])

    def heal(self) -> None:
        self.note("heal")
        self._set(unreachable=[])

    def lie(self, lies: Sequence[Json], toward: float = 1.0, plot: int = 0) -> None:
        names = [lie if isinstance(lie, str) else next(iter(lie)) for lie in lies]
        self.note("lie", names if toward == 1 else [*names, "to some"])
        self._set(lying={"lies": lies, "toward": toward, "plot": plot})

    def be_honest(self) -> None:
        if self._conditions["lying"]:
            self.note("honest")
            self._set(lying=None)

    def rpc_flags(self) -> list[str]:
        return [f"--rpc-url=http://{self._rpc_address()}", "--rpc-user=lab", "--rpc-password=lab"]

    def _rpc_address(self) -> str | None:
        return self.proxy_address or (self.post.full_node.address if self.post else None)

    async def _bury(self, cause: str) -> None:
        self.note("died", [cause])
        if self._process:
            await end(self._process)
        self._process = None
        self.note("down")

    def _set(self, **conditions: Json) -> None:
        self._conditions |= conditions
        self._tell({"Set": self._conditions})

    def _tell(self, order: Json) -> None:
        if self._process and self._process.stdin and not self._process.stdin.is_closing():
            self._process.stdin.write(json.dumps(order).encode() + b"\n")

    def _arguments(self) -> list[str]:
        if self.hooked:
            return ["lab", "provider" if self.post else "node"]
        flags = [
            f"--data-dir={self.folder}",
            f"--network={self.network_file}",
            f"--api={LOOPBACK}:{self.api_port}",
            f"--listen={LOOPBACK}:{self.peer_port}",
        ]
        if self.is_monitor:
            return ["monitor", "run", *flags]
        if not self.post:
            return ["node", *flags, f"--relay={str(self.relay).lower()}"]
        write_key(self.folder / "provider.key", self.world.provider_key(self.post.index))
        flags += [*self.rpc_flags(), f"--archive={str(self.is_archive).lower()}"]
        return ["provider", "run", *flags]

    def _launch(self) -> Json:
        provider = self.post and {
            "index": self.post.index,
            "seed": self.world.seed,
            "full_node": self._rpc_address(),
            "lying_full_node": self.post.lying_full_node and self.post.lying_full_node.address,
        }
        return {
            "folder": str(self.folder),
            "network_file": str(self.network_file),
            "release_snapshot": str(self.release / self.world.release_file.name),
            "api": f"{LOOPBACK}:{self.api_port}",
            "listen": f"{LOOPBACK}:{self.peer_port}",
            "is_reachable": self.relay,
            "upload_bytes_per_s": round(self.upload_cap_mbit * 125_000),
            "threads": None,
            "provider": provider,
            "fragile_disk": True,
            "run_proofs": True,
            "conditions": self._conditions,
        }
