"""The size and the pace of a run's network."""

from dataclasses import dataclass

# The run's providers, lying relays, full nodes and proxies take no more than this.
_FIXED_PORTS = 40


@dataclass(frozen=True)
class Setting:
    """The defaults are a small network that trades under random faults during the acts."""

    nodes: int = 12
    traders: int = 4
    copyists: int = 1
    # How many more nodes the acts may bring in. Random faults leave those alone.
    guests: int = 12
    # The mean time between random faults.
    fault_gap_s: float = 2
    # Whether random faults also hit providers, and make three of them lie.
    providers_fail: bool = False
    # Whether every provider is the lab's process, so that acts can turn its line and its honesty.
    providers_hooked: bool = False
    # Whether the plain commands are told to use run proofs, and not left to their default.
    needs_proofs: bool = False
    # Without rough mining, an empty block comes every few seconds.
    rough_mining: bool = True
    # The block interval that the network file states, and the age of the history's last block.
    spacing_s: int = 63
    tip_age_s: int = 0
    # Whether an act chooses the moment of an upgrade. Otherwise that comes before the first act.
    acts_upgrade: bool = False

    @property
    def ports(self) -> int:
        return 2 * (self.nodes + self.guests) + _FIXED_PORTS
