"""What state each host was in, at each moment."""

from collections import defaultdict
from collections.abc import Collection, Iterable
from math import inf
from typing import NamedTuple

from ..record import Change, What

# By docs/lab/checks.md, a node has this long to find its peers, and a provider's word to lapse.
LAPSE_S = 55
# It gives a node this long to notice that it hears no provider.
SILENCE_S = 29
# How long an order to a hooked process may take to act.
LAG_S = 1
TOKEN_LOSSES: tuple[What, ...] = ("new_folder", "old_folder", "power_cut")
_ENDINGS: tuple[What, ...] = ("stop", "kill", "power_cut", "died")


class Spell(NamedTuple):
    start: float
    end: float
    detail: list[str]

    def touches(self, since: float, until: float) -> bool:
        return self.start <= until and self.end >= since

    def covers(self, since: float, until: float) -> bool:
        return self.start <= since and self.end >= until


def touched(spells: Iterable[Spell], since: float, until: float) -> bool:
    return any(spell.touches(since, until) for spell in spells)


class Life:
    """One host's spells."""

    def __init__(self, changes: list[Change]) -> None:
        self.changes = changes
        unborn = Spell(-inf, next((c.at for c in changes if c.what == "up"), inf), [])
        self.gone = self._spells(["down"], ["start"])
        self.stopping = self._spells(["stop"], ["down"])
        self.frozen = self._spells(["frozen"], ["resume"])
        self.cuts = self._spells(["cut"], ["heal"])
        self.lies = self._spells(["lie"], ["honest"])
        self.full_disk = self._spells(["fill_disk"], ["free_disk"])
        self.lost_full_node = self._spells(["lose_full_node"], ["regain_full_node"])
        self.clocks = self._spells(["clock"], [])
        self.pruned = self._spells(["prune"], ["unprune"])
        # Until it is up, a client may have the API token from before, or none.
        self.changing_token = self._spells(TOKEN_LOSSES, ["up"])
        # When it may not have been at work.
        self.troubles = [
            unborn,
            *self._spells(_ENDINGS, ["up"]),
            *self._spells(["pause"], ["resume"]),
            *self.full_disk,
            *self.lost_full_node,
            *self._spells(["hang_full_node"], ["regain_full_node"]),
            *self._spells(["fail_rpc"], ["mend_rpc"]),
        ]

    def _spells(self, starts: Collection[What], ends: Collection[What]) -> list[Spell]:
        spells: list[Spell] = []
        for change in self.changes:
            if spells and spells[-1].end == inf and change.what in (*starts, *ends):
                spells[-1] = spells[-1]._replace(end=change.at)
            if change.what in starts:
                spells.append(Spell(change.at, inf, change.detail))
        return spells

    def last(self, whats: Collection[What], until: float) -> float:
        return max((c.at for c in self.changes if c.what in whats and c.at <= until), default=-inf)

    def last_start(self, until: float) -> float:
        """A restart in place is the host's own claim, so it counts only if a file was damaged."""
        started, restarted = self.last(["start"], until), self.last(["restart_in_place"], until)
        return restarted if self.last(["damage"], restarted) > started else started

    def may_tell(self, lies: Collection[str], since: float, until: float) -> bool:
        told = (spell for spell in self.lies if set(spell.detail) & set(lies))
        return touched(told, since - LAG_S, until)

    def tells_all(self, lie: str, since: float, until: float) -> bool:
        return any(s.detail == [lie] and s.covers(since - LAG_S, until) for s in self.lies)

    def has_right_clock(self, since: float, until: float) -> bool:
        return not touched((s for s in self.clocks if int(s.detail[0])), since - LAG_S, until)

    def is_gone(self, since: float, until: float) -> bool:
        return any(spell.covers(since, until) for spell in self.gone)


class Timeline:
    def __init__(self, changes: Iterable[Change], providers: list[str], nodes: list[str]) -> None:
        by_host = defaultdict(list)
        for change in sorted(changes, key=lambda change: change.at):
            by_host[change.host].append(change)
        self.lives = {host: Life(by_host[host]) for host in {*by_host, *providers, *nodes}}
        self.providers = [self.lives[name] for name in providers]
        self.honest = [name for name in providers if not self.lives[name].lies]

    def steady_providers(self, node: str, since: float, until: float) -> int:
        """How many honest providers were at work and in the node's reach, all through a span."""
        cuts = [cut for cut in self.lives[node].cuts if cut.touches(since, until)]
        return sum(
            not touched(self.lives[name].troubles, since, until)
            and all(name in cut.detail for cut in cuts)
            for name in self.honest
        )

    def is_served(self, node: str, since: float, until: float) -> bool:
        """Whether it has an honest provider in the sense of promise 2."""
        return self.steady_providers(node, since - LAPSE_S, until) > 0

    def is_at_work(self, node: str, since: float, until: float) -> bool:
        """Whether it ran all through a span, with a whole line and an honest provider."""
        life = self.lives[node]
        is_well = not touched(life.troubles + life.cuts, since, until)
        return is_well and self.is_served(node, since, until)

    def has_most_providers(self, node: str, since: float, until: float) -> bool:
        """Whether the node ran, and most of the roster was honest and there to answer it."""
        return (
            not touched(self.lives[node].troubles, since, until)
            and self.is_served(node, since, until)
            and 2 * self.steady_providers(node, since, until) > len(self.providers)
        )

    def is_alone(self, node: str, since: float, until: float) -> bool:
        """Whether no provider's word can have reached it for 29 s."""
        since -= SILENCE_S
        return all(provider.is_gone(since, until) for provider in self.providers) or any(
            not cut.detail and cut.covers(since, until) for cut in self.lives[node].cuts
        )
