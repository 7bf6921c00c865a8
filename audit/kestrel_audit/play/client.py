"""A node's client, over HTTP or the command line. Every answer goes into the record."""

import asyncio
import json
import time
from collections.abc import Mapping
from contextlib import suppress

from ..record import Call, Json
from .host import Host
from .http import fetch
from .process import spawn

# A command's exit code says only that it failed.
_COMMAND_REFUSED = 400
_TOKEN_DIGITS = 8


class Client:
    def __init__(self, host: Host) -> None:
        self.host = host

    def authorization(self) -> dict[str, str]:
        with suppress(OSError):
            token = (self.host.folder / "api.token").read_text().strip()
            return {"Authorization": f"Bearer {token}"}
        return {}

    async def call(
        self,
        path: str,
        body: Json = None,
        *,
        key: str | None = None,
        expect: str | None = None,
        headers: Mapping[str, str] = {},
        preview: Json = None,
        elsewhere: bool = False,
    ) -> Call:
        fields = self.authorization() | ({"Idempotency-Key": key} if key else {}) | dict(headers)
        sent = time.time()
        status, reply = await fetch(self.host.api_port, path, body, fields)
        call = Call(self.host.name, sent, time.time(), path, status, reply, body, key, None, expect)
        call.token = fields.get("Authorization", "")[-_TOKEN_DIGITS:]
        call.preview, call.elsewhere = preview, elsewhere
        return self._noted(call)

    async def command(
        self,
        args: list[str],
        path: str = "",
        body: Json = None,
        *,
        key: str | None = None,
        expect: str | None = None,
    ) -> Call:
        """Runs a command. `path` and `body` are the request that it stands for, if any."""
        world = self.host.world
        args = [*args, *(["--yes", f"--key={key}"] if key else [])]
        where = (
            [] if any("--data-dir" in arg for arg in args) else [f"--data-dir={self.host.folder}"]
        )
        sent = time.time()
        process = await spawn(
            world.binary, [*args, *where, "--json"], world.logs / "commands.log", capture=True
        )
        output, _ = await asyncio.wait_for(process.communicate(b""), 300)
        reply = None
        with suppress(ValueError):
            reply = json.loads(output)
        call = Call(self.host.name, sent, time.time(), path, 200, reply, body, key, args, expect)
        if process.returncode:
            call.status = _COMMAND_REFUSED if call.code else 0
        return self._noted(call)

    def _noted(self, call: Call) -> Call:
        # An order or a declaration may stand although it got no answer.
        may_stand = call.key or call.route == "/v1/wallet/only-copy"
        if call.status or call.reply or may_stand or call.expect:
            self.host.world.recorder.add(call)
        return call
