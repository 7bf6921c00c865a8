"""A wallet's owner, who makes it, backs it up, loses it and restores it."""

import asyncio
import shutil
import time
from itertools import count

from ..address import taproot_address
from ..record import Call, Json, Origin, Wallet
from .client import Client
from .host import Host
from .process import PASSPHRASE, StuckError, until
from .watch import follow_events

_SECRET = {"passphrase": PASSPHRASE, "kdf_memory_mib": 8}
_PATIENCE_S = 240
# Long enough for the watcher to read a late restore's history a few times.
_LINGER_S = 4


class Owner:
    def __init__(self, host: Host, tasks: asyncio.TaskGroup) -> None:
        self.host, self.client = host, Client(host)
        self.words = ""
        self.has_wallet = asyncio.Event()
        self._tasks = tasks
        self._events: asyncio.Task[None] | None = None
        self._dice = host.world.dice(f"owner {host.name}")
        self._keys = (f"{host.name}-{number}" for number in count())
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

    def next_key(self) -> str:
        return next(self._keys)

    async def key_for(self, path: str, body: Json, *, previewed: bool = False) -> str:
        """A preview's key, if that is asked for or the wallet takes no bare one."""
        info = await self.client.call("/v1/wallet")
        # An older build knows of no copies, gives no keys, and may carry out a dry run.
        if info.ok and "other_copy" in info.reply and (previewed or info.reply["other_copy"]):
            preview = await self.client.call(path, body | {"dry_run": True})
            if preview.ok:
                return str(preview.reply["key"])
        if info.ok and info.reply.get("takes_bare_keys") is False and not info.reply["other_copy"]:
            await self.client.call("/v1/wallet/only-copy", {})
        return self.next_key()

    def a_stranger(self, prefix: str) -> str:
        return taproot_address(prefix, self._dice.randbytes(32))

    async def attempt(self, path: str, body: Json) -> Call:
        """Places an order that may be refused."""
        return await self.client.call(path, body, key=await self.key_for(path, body))

    async def order(self, path: str, body: Json) -> Json:
        """Places an order that an act can't do without, and gives its item."""
        call = await self.attempt(path, body)
        if not call.ok:
            raise StuckError(f"{self.host.name} refused {path}: {call.reply}")
        return call.reply

    async def agree(self, path: str, body: Json) -> tuple[Json, Json]:
        """Makes a dry run, and gives the order that agrees to its terms, with its reply if any."""
        call = await self.client.call(path, body | {"dry_run": True})
        if not call.ok:
            return body, None
        # An older build has no way to be held to a preview.
        terms = {
            name: call.reply[name]
            for name in ("fee_rate", "agreed", "max_fee")
            if name in call.reply
        }
        return body | terms, call.reply

    async def pay(self, to: str, amount: int) -> Json:
        return await self.order("/v1/wallet/send", {"to": to, "amount": str(amount)})

    async def pay_a_stranger(self, tokens: int) -> Json:
        return await self.pay(self.a_stranger("kst"), tokens)

    async def give_up_open_items(self) -> None:
        history = await self.client.call("/v1/wallet/history?open=true&limit=10000")
        for item in history.reply["items"] if history.ok else ():
            if item["state"] != "confirmed":
                await self.attempt(f"/v1/wallet/history/{item['id']}/cancel", {})

    async def come_back(self) -> None:
        """Starts a node that was off while another copy of its wallet traded."""
        self._begin("twin", time.time())
        await self.host.start()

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

    async def restore(self, origin: Origin) -> None:
        """Throws the wallet away and brings it back. Faults may hit the search that follows."""
        async with self.host.turn:
            self.stop_following()
            await self.host.stop("kill")
            self._clear_folder(origin)
            began = time.time()
            await self.host.start()
            if origin != "old_folder":
                await self._insist("/v1/wallet/restore", self._source(origin) | _SECRET)
            self._begin(origin, began)
        if origin == "late_words":
            await until(self.has_searched, _PATIENCE_S)
            await asyncio.sleep(_LINGER_S)
            await self._insist("/v1/wallet/rescan", {})
            await until(self.has_searched, _PATIENCE_S)
            self._begin("words", time.time())

    async def mend_pruning(self) -> None:
        """Rescans if the wallet advises that, because providers lacked blocks that it needed."""
        history = await self.client.call("/v1/wallet/history?open=true")
        if history.ok and "pruned" in str(history.reply.get("incomplete")):
            self._begin("rescan", time.time())
            await self._insist("/v1/wallet/rescan", {})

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
            shutil.rmtree(self.host.folder, ignore_errors=True)

    def _source(self, origin: Origin) -> Json:
        if origin == "backup":
            return {"backup": self._dice.choice(self._backups)}
        return {"words": self.words}

    async def _insist(self, path: str, body: Json) -> None:
        async def is_taken() -> bool:
            return (await self.client.call(path, body)).ok

        await until(is_taken, _PATIENCE_S)

    async def has_searched(self) -> bool:
        call = await self.client.call("/v1/wallet")
        return call.ok and call.reply["rescanning_from"] is None

    def _begin(self, origin: Origin, at: float) -> None:
        self.host.world.recorder.add(Wallet(at, self.host.name, self.words, origin))
        self.has_wallet.set()
        self.stop_following()
        self._events = self._tasks.create_task(follow_events(self.host))
