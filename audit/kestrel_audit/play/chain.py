"""The simulated base chain: its full nodes, and the miner that extends and reorganises it."""

import asyncio
import base64
import signal
import time
from asyncio.subprocess import Process
from contextlib import suppress

from ..record import Block, Json, Mempool
from .http import LOOPBACK, fetch
from .process import end, spawn, until
from .world import World

BLOCK_GAP_S = 1.5
MEAN = {"transfers": 100, "others": 60}
LIGHT = {"transfers": 10, "others": 5}
EMPTY: Json = {}
_FULL = {"transfers": 3000, "others": 200}
_ODD = {
    "transfers": 20,
    "others": 50,
    "chained": 25,
    "bad_payloads": 6,
    "plain_spends": 2,
    "tiny": 4,
}
_LOGIN = {"Authorization": "Basic " + base64.b64encode(b"lab:lab").decode()}


class RpcError(Exception):
    pass


class FullNode:
    def __init__(self, world: World, index: int, *flags: str) -> None:
        self.port = world.take_port()
        self.address = f"{LOOPBACK}:{self.port}"
        self._world, self._index, self._flags = world, index, flags
        self._process: Process | None = None

    async def start(self) -> None:
        args = ["lab", "basechain", "--paused", f"--index={self._index}", *self._flags]
        args += [f"--history={self._world.history_file}", f"--listen={self.address}"]
        log = self._world.logs / f"full-node-{self._index}.log"
        self._process = await spawn(self._world.binary, args, log, capture=True)
        if not (self._process.stdout and await self._process.stdout.readline()):
            raise RpcError(f"a full node did not start; see {log}")

    async def kill(self) -> None:
        if self._process:
            await end(self._process)

    async def hang(self, seconds: float) -> None:
        if self._process:
            self._process.send_signal(signal.SIGSTOP)
            await asyncio.sleep(seconds)
            self._process.send_signal(signal.SIGCONT)

    async def post(self, request: Json) -> tuple[int, Json]:
        return await fetch(self.port, "/", request, _LOGIN)

    async def call(self, method: str, *params: Json) -> Json:
        _, reply = await self.post({"method": method, "params": params})
        if reply is None or reply.get("error"):
            raise RpcError(f"{method}: {reply}")
        return reply["result"]

    async def copy_blocks(self, other: "FullNode") -> None:
        """Takes the other's present chain, and none of its later blocks."""
        last = await other.call("getblockcount")
        first = min(last, await self.call("getblockcount"))
        # A reorganisation may have replaced the blocks that both began with.
        while await self.call("getblockhash", first) != await other.call("getblockhash", first):
            first -= 1
        for height in range(first + 1, last + 1):
            name = await other.call("getblockhash", height)
            await self.call("submitblock", await other.call("getblock", name, 0))

    async def hear(self, other: "FullNode") -> None:
        await self.call("lab_addpeer", {"address": other.address, "delay_ms": 20})


class BaseChain:
    def __init__(self, world: World) -> None:
        self.main = FullNode(world, 0)
        # A second honest one, which can be restarted because it mines nothing.
        self.spare = FullNode(world, 1)
        self.lying = FullNode(world, 2, "--accept-invalid")
        # Held to keep the miner still.
        self.turn = asyncio.Lock()
        self._world = world
        self._dice = world.dice("miner")

    async def start(self) -> None:
        await asyncio.gather(self.main.start(), self.spare.start(), self.lying.start())
        for other in (self.spare, self.lying):
            await other.hear(self.main)
            await self.main.hear(other)

    async def kill(self) -> None:
        await asyncio.gather(self.main.kill(), self.spare.kill(), self.lying.kill())

    async def tip(self) -> str:
        return str(await self.main.call("getbestblockhash"))

    async def height(self) -> int:
        return int(await self.main.call("getblockcount"))

    async def has_pooled(self, txid: str) -> bool:
        return txid in await self.main.call("getrawmempool")

    async def catch_up(self, follower: FullNode) -> None:
        async def is_level() -> bool:
            height = await self.height()
            return bool(await follower.call("getblockcount") >= height)

        if not await until(is_level, 120):
            raise RpcError(f"the full node at {follower.address} did not catch up")

    async def mine(self, blocks: int = 1, load: Json = MEAN, **order: Json) -> None:
        await self.main.call("lab_mine", {"blocks": blocks, "load": load, **order})

    async def reorganise(self, depth: int, *, full: bool = False) -> None:
        reuse, mempool = self._dice.choice([0, 80]), self._dice.random() < 0.5
        load = _FULL if full else MEAN
        await self.mine(depth + 1, load, replace=depth, reuse_percent=reuse, mempool=mempool)

    async def mine_roughly(self) -> None:
        """Mines for ever. Some blocks pass over the mempool, so that cancellations have a race."""
        while True:
            await asyncio.sleep(BLOCK_GAP_S * self._dice.uniform(0.3, 1.7))
            async with self.turn:
                luck = self._dice.random()
                if luck < 0.06:
                    await self.reorganise(self._dice.randint(1, 8))
                elif luck < 0.09:
                    await self.mine(replace=1)
                elif luck < 0.11:
                    await self.mine(self._dice.randint(3, 8))
                elif luck < 0.13:
                    await self.mine(load=_FULL)
                elif luck < 0.2:
                    await self.mine(load=_ODD)
                else:
                    await self.mine(mempool=self._dice.random() < 0.7)

    async def mine_gently(self) -> None:
        while True:
            await asyncio.sleep(3 * BLOCK_GAP_S)
            async with self.turn:
                await self.mine(load=EMPTY)

    async def pay(self, script: str, *, sats: int = 0, tokens: int = 0) -> str:
        """The txid of a faucet payment, whose output 0 is the script's."""
        payment = {"script": script, "sats": sats, "tokens": tokens}
        return str(await self.main.call("lab_faucet", [payment]))

    async def watch_mempool(self) -> None:
        recorded: set[str] = set()
        while True:
            txids = await self.main.call("getrawmempool")
            at, raw = time.time(), []
            for txid in set(txids) - recorded:
                # It may have been replaced meanwhile.
                with suppress(RpcError):
                    raw.append(await self.main.call("getrawtransaction", txid))
                    recorded.add(txid)
            self._world.recorder.add(Mempool(at, txids, raw))
            await asyncio.sleep(0.5)

    async def record_blocks(self) -> None:
        recorded = set()
        for full_node in (self.main, self.lying):
            for seen in await full_node.call("lab_blocks"):
                name = seen["id"]["hash"]
                if name not in recorded:
                    recorded.add(name)
                    raw = await full_node.call("getblock", name, 0)
                    self._world.recorder.add(Block(seen["seen_ms"] / 1000, raw, seen["valid"]))
