"""What a run is: one network, and the acts that are played on it in turn."""

from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, field, replace

from ..setting import Setting
from ..stage import Stage

Act = Callable[[Stage], Awaitable[None]]


@dataclass(frozen=True)
class Run:
    name: str
    setting: Setting
    # These are played under load.
    acts: Sequence[Act] = ()
    # The prelude comes before any node need be synced, and the quiet acts just before the load.
    prelude: Sequence[Act] = ()
    quiet_acts: Sequence[Act] = ()
    # How long the load goes on by itself before an act, and after the last one.
    rests_s: Mapping[Act, float] = field(default_factory=dict)
    tail_s: float = 5

    @property
    def act_names(self) -> list[str]:
        return [act.__name__ for act in (*self.prelude, *self.quiet_acts, *self.acts)]

    def only(self, names: Collection[str]) -> "Run":
        """The same run with the named acts alone, or with all if the run itself is named."""

        def chosen(acts: Sequence[Act]) -> list[Act]:
            return [act for act in acts if self.name in names or act.__name__ in names]

        return replace(
            self,
            acts=chosen(self.acts),
            prelude=chosen(self.prelude),
            quiet_acts=chosen(self.quiet_acts),
        )
