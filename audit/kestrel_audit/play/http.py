"""Just enough HTTP, to loopback only. Version 1.0 spares us chunks and kept connections."""

import asyncio
import json
import re
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager

from ..record import Json

LOOPBACK = "127.0.0.1"
# Longer than any pause, so that a call to a paused node is answered when it wakes.
TIMEOUT_S = 60


@asynccontextmanager
async def stream(
    port: int, path: str, body: Json, headers: Mapping[str, str]
) -> AsyncIterator[tuple[bytes, asyncio.StreamReader]]:
    """Sends a GET, or with a body a POST. Gives the reply's head, in lower case, and its body."""
    content = b"" if body is None else json.dumps(body).encode()
    fields = {"Host": "localhost", "Content-Length": len(content), **headers}
    head = f"{'GET' if body is None else 'POST'} {path} HTTP/1.0\r\n"
    head += "".join(f"{name}: {value}\r\n" for name, value in fields.items())
    reader, writer = await asyncio.open_connection(LOOPBACK, port)
    try:
        writer.write(head.encode() + b"\r\n" + content)
        try:
            reply = await reader.readuntil(b"\r\n\r\n")
        except asyncio.IncompleteReadError as error:
            raise ConnectionResetError from error
        yield reply.lower(), reader
    finally:
        writer.close()


async def fetch(port: int, path: str, body: Json, headers: Mapping[str, str]) -> tuple[int, Json]:
    """The status and the JSON of a reply, or 0 and None if no whole one came. CSV comes as text."""
    try:
        async with (
            asyncio.timeout(TIMEOUT_S),
            stream(port, path, body, headers) as (head, reader),
        ):
            text = await reader.read()
    except OSError:
        return 0, None
    status = int(head.split()[1])
    if b"content-type: text/csv" in head:
        length = re.search(rb"content-length: (\d+)", head)
        return (0, None) if length and int(length[1]) != len(text) else (status, text.decode())
    try:
        return status, json.loads(text)
    except ValueError:
        # A killed node cuts its reply short. A refusal that is not JSON is kept for the judge.
        return (0, None) if status == 200 or not text else (status, text.decode(errors="replace"))
