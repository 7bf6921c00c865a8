"""Every block of a run, on all forks, and when each was the best."""

from bisect import bisect_right
from collections.abc import Iterable
from dataclasses import dataclass, field
from math import inf

from ..bitcoin import RawBlock, parse_block, shown
from ..record import Block, Json


@dataclass(eq=False)
class Link:
    raw: RawBlock = field(repr=False)
    at: float
    valid: bool
    # Its chain, from height 0 to itself.
    chain: list["Link"] = field(repr=False)
    children: list["Link"] = field(default_factory=list, repr=False)
    # When a valid chain first had more work.
    overtaken: float = inf

    @property
    def height(self) -> int:
        return len(self.chain) - 1

    def holds(self, other: "Link") -> bool:
        return other.height <= self.height and self.chain[other.height] is other

    def fork_height(self, other: "Link") -> int:
        height = min(self.height, other.height)
        while self.chain[height] is not other.chain[height]:
            height -= 1
        return height

    def distance(self, other: "Link") -> int:
        """The longer of the two branches from their fork point."""
        return max(self.height, other.height) - self.fork_height(other)


class Tree:
    """A run has no retarget, so work is height."""

    def __init__(self, blocks: Iterable[Block]) -> None:
        self.links: dict[str, Link] = {}
        for block in blocks:
            raw = parse_block(bytes.fromhex(block.raw))
            parent = self.links[shown(raw.parent)] if self.links else None
            link = Link(raw, block.at, block.valid, [*parent.chain] if parent else [])
            link.chain.append(link)
            if parent:
                if raw.bits != parent.raw.bits:
                    raise ValueError("the record has a retarget")
                parent.children.append(link)
            self.links[shown(raw.hash)] = link
        valid = [link for link in self.links.values() if link.valid]
        for link in valid:
            link.overtaken = min((o.at for o in valid if o.height > link.height), default=inf)
        # In this order they were overtaken too.
        self._once_best = sorted(
            (link for link in valid if link.at < link.overtaken),
            key=lambda link: (link.at, link.height),
        )

    def find(self, block: Json) -> Link | None:
        """The block that a reply names, unless its hash or its height is false."""
        link = self.links.get(block["hash"]) if block else None
        return link if link and link.height == block["height"] else None

    def best(self, since: float, until: float) -> list[Link]:
        """The tips that were best, or tied, at some moment of this span."""
        first = bisect_right(self._once_best, since, key=lambda link: link.overtaken)
        end = bisect_right(self._once_best, until, key=lambda link: link.at)
        return self._once_best[first:end]
