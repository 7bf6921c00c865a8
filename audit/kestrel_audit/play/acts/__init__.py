"""The runs, longest first."""

from . import (
    crowds,
    dissent,
    full_nodes,
    limits,
    makers,
    money,
    monitors,
    proofs,
    releases,
    stale_tips,
    storm,
    wallets,
)

RUNS = [
    dissent.REPAIR,
    storm.STORM,
    full_nodes.FULL_NODES,
    releases.RELEASES,
    monitors.MONITORS,
    proofs.PROOFS,
    makers.MAKER,
    wallets.OLD_FOLDERS,
    dissent.LIARS,
    dissent.DISSENT,
    stale_tips.FROZEN,
    stale_tips.STALE,
    crowds.CROWD,
    wallets.TWINS,
    wallets.RING,
    money.MONEY,
    limits.LIMITS,
    makers.RACES,
    makers.LADDER,
    makers.BOOK,
]
