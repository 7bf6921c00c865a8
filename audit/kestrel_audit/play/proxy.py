"""A proxy between a provider and its full node, which fails calls, prunes or rejects blocks."""

import asyncio
import json
from collections.abc import Callable
from contextlib import suppress
from typing import Literal

from ..record import Json
from .chain import FullNode
from .http import LOOPBACK

# `busy` is Bitcoin Core's answer when its work queue is full, and `queue_full` is Litecoin Core's.
Failure = Literal["busy", "queue_full", "hang_up", "cut_short"]
FAILURES: tuple[Failure, ...] = ("busy", "queue_full", "hang_up", "cut_short")
_QUEUE_FULL = b"Work queue depth exceeded"
_PRUNED = {"code": -1, "message": "Block not available (pruned data)"}


class RpcProxy:
    def __init__(self, port: int, full_node: FullNode) -> None:
        self.address = f"{LOOPBACK}:{port}"
        # Decides from a request's methods whether it fails.
        self.failure: Callable[[set[str]], Failure | None] = lambda _: None
        self.pruned_below = 0
        self.rejects_blocks = False
        self._port, self._full_node = port, full_node

    async def start(self) -> asyncio.Server:
        return await asyncio.start_server(self._serve, LOOPBACK, self._port)

    async def _serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(OSError, asyncio.IncompleteReadError, asyncio.CancelledError):
            while await self._answer(await _read_request(reader), writer):
                await writer.drain()
        writer.close()

    async def _answer(self, request: Json, writer: asyncio.StreamWriter) -> bool:
        """Says whether the connection stays open."""
        calls = request if isinstance(request, list) else [request]
        failure = self.failure({call["method"] for call in calls})
        if failure == "hang_up":
            return False
        if failure in ("busy", "queue_full"):
            writer.write(_response(503 if failure == "busy" else 500, _QUEUE_FULL))
            return True
        if self.rejects_blocks and calls[0]["method"] == "submitblock":
            verdict = {"result": "bad-version", "error": None, "id": calls[0].get("id")}
            writer.write(_response(200, json.dumps(verdict).encode()))
            return True
        status, reply = await self._full_node.post(request)
        if not status:
            return False
        if self.pruned_below:
            for call, part in zip(calls, reply if calls is request else [reply], strict=True):
                await self._prune(call, part)
            status = 500 if calls is not request and reply["error"] else status
        response = _response(status, json.dumps(reply).encode())
        writer.write(response[:-20] if failure else response)
        return not failure

    async def _prune(self, call: Json, reply: Json) -> None:
        if reply["error"]:
            return
        if call["method"] == "getblockchaininfo":
            reply["result"] |= {"pruned": True, "pruneheight": self.pruned_below}
        elif call["method"] == "getblock":
            header = await self._full_node.call("getblockheader", call["params"][0])
            if header["height"] < self.pruned_below:
                reply |= {"result": None, "error": _PRUNED}


async def _read_request(reader: asyncio.StreamReader) -> Json:
    head = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
    length = int(head.partition("content-length:")[2].split()[0])
    return json.loads(await reader.readexactly(length))


def _response(status: int, body: bytes) -> bytes:
    return f"HTTP/1.1 {status} -\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body
