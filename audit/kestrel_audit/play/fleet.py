"""Who takes part in a run."""

import asyncio
from collections.abc import Iterable

from ..record import What
from .chain import BaseChain
from .host import Host, Post
from .world import World


class Fleet:
    def __init__(self, world: World, chain: BaseChain) -> None:
        self._world, setting = world, world.setting

        def provider(post: Post, *, hooked: bool) -> Host:
            hooked |= setting.providers_hooked
            return Host(world, f"p{post.index}", hooked=hooked, relay=True, post=post)

        # Random faults spare this one, so that promise 2 applies while they last.
        self.anchor = provider(Post(0, chain.main), hooked=False)
        self.anchor.is_archive = self.anchor.proves = True
        self.on_spare = provider(Post(2, chain.spare), hooked=False)
        self.honest = [
            self.anchor,
            provider(Post(1, chain.main), hooked=False),
            self.on_spare,
            provider(Post(3, chain.main), hooked=True),
        ]
        self.liars = [provider(Post(i, chain.main, chain.lying), hooked=True) for i in (4, 5, 6)]
        self.providers = self.honest + self.liars
        self.nodes = [
            Host(world, f"n{i}", hooked=i % 2 == 1, relay=i % 3 == 2) for i in range(setting.nodes)
        ]
        self.lying_relays = [Host(world, f"r{i}", hooked=True, relay=True) for i in range(2)]
        self.hosts = self.providers + self.nodes + self.lying_relays
        self.guests: list[Host] = []
        self.monitors: list[Host] = []

        self.traders = self.nodes[: setting.traders]
        # They restore the traders' wallets from words, again and again, and never trade.
        self.copyists = self.nodes[setting.traders :][: setting.copyists]
        self.relays = [node for node in self.nodes if node.relay]
        self.listeners = [host for host in self.hosts if host.relay]
        # Only the dialling side can hold bytes back, so only these can be cut off for certain.
        self.cuttable = [node for node in self.nodes if node.hooked and not node.relay]
        # The script cuts this one, and random faults the others.
        self.hermit = self.cuttable.pop()
        for node in self.cuttable[::4]:
            node.set_line(5, 1, delay_ms=150)
        # The rest keep sound ledger files, so that promise 4 applies to them.
        self.damageable = self.providers[1:] + [n for i, n in enumerate(self.nodes) if i % 4 < 2]

    def add_guest(self, name: str, *, hooked: bool, relay: bool) -> Host:
        host = Host(self._world, name, hooked=hooked, relay=relay)
        self.listeners += [host] * relay
        self.guests.append(host)
        self.hosts.append(host)
        return host

    def add_monitor(self) -> Host:
        host = Host(self._world, f"m{len(self.monitors)}", hooked=False, relay=False)
        host.is_monitor = True
        for hosts in (self.listeners, self.monitors, self.hosts):
            hosts.append(host)
        return host


async def start_all(hosts: Iterable[Host]) -> None:
    await asyncio.gather(*(host.start() for host in hosts))


async def stop_all(hosts: Iterable[Host], how: What) -> None:
    await asyncio.gather(*(host.stop(how) for host in hosts))
