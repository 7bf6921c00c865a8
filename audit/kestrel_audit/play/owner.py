"""A wallet's owner, who makes it, backs it up, loses it and restores it."""

import asyncio
import shutil
import time

from ..record import Json, Origin, Wallet
from .client import Client
from .host import Host
from .process import PASSPHRASE, until
from .watch import follow_events

_SECRET = {"passphrase": PASSPHRASE, "kdf_memory_mib": 8}
_PATIENCE_S = 240
# Long enough for the watcher to read a late restore's history a few times.
_LINGER_S = 4


class Owner:
    def __init__(self, host: Host, tasks: asyncio.TaskGroup) -> None:
        self.host, self.client = host, Client(host)
        self.words = ""
        self._tasks = tasks
        self._events: asyncio.Task[None] | None = None
        self._dice = host.world.dice(f"owner {host.name}")
        self._backups: list[str] = []
        self._saved_folder = host.folder.with_suffix(".saved")

    async def create(self) -> None:
        began = time.time()
        self.words = (await self.client.call("/v1/wallet", _SECRET, expect="ok")).reply["words"]
        self._begin("new", began)

    async def addresses(self, *, fresh: bool = False) -> Json:
        call = await self.client.call("/v1/wallet/receive", {"fresh": fresh})
        return call.reply if call.ok else None

    async def unlock(self) -> None:
        await self.client.call("/v1/wallet/unlock", {"passphrase": PASSPHRASE})

    async def back_up(self) -> None:
        """Keeps one more backup file, and a copy of the whole folder."""
        call = await self.client.call("/v1/wallet/backup")
        if call.ok:
            self._backups.append(call.reply["backup"])
        async with self.host.turn:
            await self.host.stop("stop")
            self.host.note("copy_folder")
            shutil.rmtree(self._saved_folder, ignore_errors=True)
            shutil.copytree(self.host.folder, self._saved_folder)
            await self.host.start()

    async def restore(self, origin: Origin, from_height: int = 0) -> None:
        """Throws the wallet away and brings it back. Faults may hit the search that follows."""
        async with self.host.turn:
            self.stop_following()
            await self.host.stop("kill")
            self._clear_folder(origin)
            began = time.time()
            await self.host.start()
            if origin != "old_folder":
                await self._insist(
                    "/v1/wallet/restore", self._source(origin, from_height) | _SECRET
                )
            self._begin(origin, began, from_height)
        if origin == "late_words":
            await until(self._has_searched, _PATIENCE_S)
            await asyncio.sleep(_LINGER_S)
            await self._insist("/v1/wallet/rescan", {})
            await until(self._has_searched, _PATIENCE_S)
            self._begin("words", time.time())

    def stop_following(self) -> None:
        if self._events:
            self._events.cancel()

    def _clear_folder(self, origin: Origin) -> None:
        if origin == "old_folder":
            self.host.note("damage")
            self.host.note("old_folder")
            shutil.rmtree(self.host.folder)
            shutil.copytree(self._saved_folder, self.host.folder)
        elif self._dice.random() < 0.5:
            for path in self.host.folder.glob("wallet*"):
                path.unlink()
        else:
            self.host.note("wipe")
            self.host.note("new_folder")
            shutil.rmtree(self.host.folder)

    def _source(self, origin: Origin, from_height: int) -> Json:
        if origin == "backup":
            return {"backup": self._dice.choice(self._backups)}
        if origin == "late_words":
            return {"words": self.words, "from_height": from_height}
        return {"words": self.words}

    async def _insist(self, path: str, body: Json) -> None:
        async def is_taken() -> bool:
            return (await self.client.call(path, body)).ok

        await until(is_taken, _PATIENCE_S)

    async def _has_searched(self) -> bool:
        call = await self.client.call("/v1/wallet")
        return call.ok and call.reply["rescanning_from"] is None

    def _begin(self, origin: Origin, at: float, from_height: int = 0) -> None:
        self.host.world.recorder.add(Wallet(at, self.host.name, self.words, origin, from_height))
        self.stop_following()
        self._events = self._tasks.create_task(follow_events(self.host))
