"""Full nodes whose RPC fails, or that have pruned old blocks."""

import asyncio
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import AsyncExitStack, asynccontextmanager

from ..chain import FullNode
from ..client import Client
from ..fleet import start_all, stop_all
from ..host import Host
from ..proxy import FAILURES, Failure, RpcProxy
from ..setting import Setting
from ..stage import Stage
from ..watch import watch_node
from .releases import next_release, start_afresh
from .run import Run

# Longer than a provider may take to show a block that no other follows.
_LONE_BLOCK_S = 30


async def calls_fail(stage: Stage) -> None:
    """A fifth of all calls fail for a time. Then one `getblock` fails, and no block follows it."""
    dice = stage.world.dice("failing calls")
    async with behind_proxies(stage, stage.fleet.providers, stage.chain.main) as proxies:
        watchers = [stage.tasks.create_task(watch_node(provider)) for provider in proxies]
        for provider, proxy in proxies.items():
            provider.note("fail_rpc")
            proxy.failure = lambda _: dice.choice(FAILURES) if dice.random() < 0.2 else None
        await asyncio.sleep(25)
        for provider, proxy in proxies.items():
            proxy.failure = lambda _: None
            provider.note("mend_rpc")
        await asyncio.sleep(12)
        async with stage.chain.turn:
            await asyncio.sleep(3)
            # Providers fetch from each other too, so only one is left.
            alone = stage.fleet.providers[1]
            await stop_all([provider for provider in proxies if provider is not alone], "kill")
            proxies[alone].failure = _fail_once(alone, "busy")
            await stage.chain.mine()
            await asyncio.sleep(_LONE_BLOCK_S)
        for watcher in watchers:
            watcher.cancel()


async def blocks_are_pruned(stage: Stage) -> None:
    """Every provider starts from a release, and its full node has no block below that.

    A wallet that was paid before the release is restored from its words.
    """
    holder = await stage.guest_wallet("holder", tokens=[70])
    async with behind_proxies(stage, stage.fleet.providers, stage.chain.main) as proxies:
        async with stage.chain.turn:
            release, height = await next_release(stage, "pruned")
        for provider, proxy in proxies.items():
            provider.note("prune", [str(height)])
            proxy.pruned_below = height
        await start_afresh(list(proxies), release)
        restored = stage.guest_owner("restored")
        restored.words, restored.host.release = holder.words, release
        await restored.restore("words")
        await Client(stage.fleet.providers[1]).command(_check(stage.fleet.providers[1]), "check")
        await asyncio.sleep(75)
        for provider in proxies:
            provider.note("unprune")


def _check(provider: Host) -> list[str]:
    return ["provider", "check", f"--network={provider.network_file}", *provider.rpc_flags()]


def _fail_once(provider: Host, failure: Failure) -> Callable[[set[str]], Failure | None]:
    left = [failure]

    def decide(methods: set[str]) -> Failure | None:
        if "getblock" not in methods or not left:
            return None
        provider.note("fail_rpc")
        provider.note("mend_rpc")
        return left.pop()

    return decide


@asynccontextmanager
async def behind_proxies(
    stage: Stage, providers: Sequence[Host], full_node: FullNode
) -> AsyncIterator[dict[Host, RpcProxy]]:
    """Restarts each provider behind a proxy of its own, and afterwards without it."""
    proxies = {host: RpcProxy(stage.world.take_port(), full_node) for host in providers}
    async with AsyncExitStack() as stack:
        await stop_all(providers, "stop")
        for provider, proxy in proxies.items():
            stack.callback((await proxy.start()).close)
            provider.proxy_address = proxy.address
        await start_all(providers)
        try:
            yield proxies
        finally:
            await stop_all(providers, "stop")
            for provider in providers:
                provider.proxy_address = None
            await start_all(providers)


FULL_NODES = Run("full_nodes", Setting(), [calls_fail, blocks_are_pruned])
