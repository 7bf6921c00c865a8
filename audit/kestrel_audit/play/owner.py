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


class Owner:
    def __init__(self, host: Host, tasks: asyncio.TaskGroup) -> None:
        self.host, self.client = host, Client(host)
        self.words = ""
        self._tasks = tasks
        self._events: asyncio.Task[None] | None = None
        self._backup: str | None = None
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
        """Keeps a backup file, and a copy of the whole folder."""
        call = await self.client.call("/v1/wallet/backup")
        self._backup = call.reply["backup"] if call.ok else self._backup
        async with self.host.turn:
            await self.host.stop("stop")
            shutil.rmtree(self._saved_folder, ignore_errors=True)
            shutil.copytree(self.host.folder, self._saved_folder)
            await self.host.start()

    async def restore(self, origin: Origin, *, keep_ledger: bool) -> None:
        """Throws the wallet away and brings it back. Faults may hit the search that follows."""
        if origin != "words" and self._backup is None:
            origin = "words"
        async with self.host.turn:
            self.stop_following()
            await self.host.stop("kill")
            self._clear_folder(origin, keep_ledger=keep_ledger)
            began = time.time()
            await self.host.start()
            if origin != "old_folder":
                source = {"words": self.words} if origin == "words" else {"backup": self._backup}
                await until(lambda: self._try_restore(source), 120)
            self._begin(origin, began)

    def stop_following(self) -> None:
        if self._events:
            self._events.cancel()

    def _clear_folder(self, origin: Origin, *, keep_ledger: bool) -> None:
        if origin == "old_folder":
            self.host.note("damage")
            self.host.note("new_folder")
            shutil.rmtree(self.host.folder)
            shutil.copytree(self._saved_folder, self.host.folder)
        elif keep_ledger:
            for path in self.host.folder.glob("wallet*"):
                path.unlink()
        else:
            self.host.note("wipe")
            self.host.note("new_folder")
            shutil.rmtree(self.host.folder)

    async def _try_restore(self, source: Json) -> bool:
        return (await self.client.call("/v1/wallet/restore", source | _SECRET)).ok

    def _begin(self, origin: Origin, at: float) -> None:
        self.host.world.recorder.add(Wallet(at, self.host.name, self.words, origin))
        self._events = self._tasks.create_task(follow_events(self.host))
