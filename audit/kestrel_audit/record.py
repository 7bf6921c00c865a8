"""All that the player tells the judge, as gzipped JSON lines. Times are Unix seconds."""

import gzip
import json
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal, get_args

Json = Any

FILE = "record.jsonl.gz"

# Refusals after which an order may stand all the same. None is the lack of an answer.
UNSURE_CODES = (None, "storage", "outcome_unknown", "in_progress", "stopping")
# Refusals that say nothing about an earlier attempt with the same key.
PASSING_CODES = ("unsynced", "rescanning", "locked")

FEED = "/v1/wallet/deposits"
LABELS = "/v1/wallet/labels"
# The first page of a walk through a history, and the `wait` of a long poll.
PAGE = "/v1/wallet/history?limit=25"
POLL_S = 5


@dataclass
class World:
    """The network file, and the hosts by name."""

    network: Json
    providers: list[str]
    nodes: list[str]


@dataclass
class Block:
    """A raw block in hex, when a full node first had it, and whether full nodes accept it."""

    at: float
    raw: str
    valid: bool


# `late_words` is a restore that is judged as still searching, until its rescan has ended.
# A `twin` was off while another copy of it traded. A `rescan` mends what pruning hid.
Origin = Literal["new", "words", "late_words", "backup", "old_folder", "twin", "rescan"]


@dataclass
class Wallet:
    """From this moment the host's wallet is another one."""

    at: float
    host: str
    words: str
    origin: Origin


What = Literal[
    "start", "up", "stop", "kill", "power_cut", "died", "down", "pause", "frozen", "resume",
    "restart_in_place",
    "damage", "wipe", "copy_folder", "new_folder", "old_folder", "damage_wallet",
    "fill_disk", "free_disk", "clock",
    "cut", "heal", "lie", "honest", "lose_full_node", "hang_full_node", "regain_full_node",
    "fail_rpc", "mend_rpc", "prune", "unprune", "memory", "proofs",
]  # fmt: skip


@dataclass
class Change:
    """Something done to a host. `up`, `down` and `frozen` follow the fact; the rest precede it.

    A `restart_in_place` is the host's own doing, after a mapped file was cut short under it.
    """

    at: float
    host: str
    what: What
    detail: list[str] = field(default_factory=list)


@dataclass
class Settled:
    """The faults are over, the chain has stopped, and every node has had time to catch up."""

    at: float


@dataclass
class Upgraded:
    """Until this moment the hosts ran an older build, which is not the one on trial."""

    at: float
    # A host that was upgraded later than the rest.
    host: str | None = None


@dataclass
class Played:
    """An act, and what it waited for in vain if it did not reach its end."""

    act: str
    began: float
    ended: float
    stuck: str | None


@dataclass
class Stall:
    """The player itself stood still until this moment, so hosts may have been starved too."""

    at: float
    seconds: float


@dataclass
class Mempool:
    """The miner's unconfirmed transactions, and in hex those that the record does not yet have."""

    at: float
    txids: list[str]
    raw: list[str]


@dataclass
class Call:
    """A request and its reply. Status 0 is no answer. A command is noted as its HTTP request."""

    host: str
    sent: float
    got: float
    path: str
    status: int
    reply: Json
    body: Json = None
    key: str | None = None
    command: list[str] | None = None
    # For a call whose outcome the manual fixes: "ok", "refused" or the refusal's code.
    expect: str | None = None
    # The end of the API token that an HTTP request carried.
    token: str = ""
    # For an order that a trader placed after a dry run: that run's reply.
    preview: Json = None
    # Whether the key first went to another copy of the wallet.
    elsewhere: bool = False

    @property
    def ok(self) -> bool:
        return self.status == 200

    @property
    def is_unsigned(self) -> bool:
        """Whether it gave out an order for an outside signer."""
        return self.status == 202 and "psbts" in self.reply

    @property
    def route(self) -> str:
        return self.path.partition("?")[0]

    @property
    def code(self) -> str | None:
        code: str | None = self.reply.get("code") if isinstance(self.reply, dict) else None
        return code


@dataclass
class Event:
    """One event of a wallet's stream, which was `opened` at the given time."""

    host: str
    opened: float
    got: float
    data: Json


Line = (
    World | Block | Wallet | Change | Settled | Upgraded | Played | Stall | Mempool | Call | Event
)
_KINDS = {kind.__name__: kind for kind in get_args(Line)}


class Recorder:
    def __init__(self, path: Path) -> None:
        self._file = gzip.open(path, "wt", compresslevel=1)  # noqa: SIM115

    def add(self, line: Line) -> None:
        self._file.write(
            json.dumps({type(line).__name__: vars(line)}, separators=(",", ":")) + "\n"
        )

    def close(self) -> None:
        self._file.close()


def read(path: Path) -> Iterator[Line]:
    with gzip.open(path, "rt") as file:
        for text in file:
            [(kind, fields)] = json.loads(text).items()
            yield _KINDS[kind](**fields)
