"""Promise 4."""

from collections import defaultdict
from collections.abc import Iterator
from math import inf

from ...record import Call
from ..case import Case
from ..rule import Check
from ..timeline import LAG_S, LAPSE_S, Life
from ..tree import Link


def restarts_keep_the_newest_snapshot(case: Case) -> Iterator[Check]:
    """A node resumes from the newest snapshot that it called complete and that stayed on the chain.

    It is excused if its files were damaged before it answered, or if it has been in `conflict`.
    A node that awaits its release's signatures is judged a second after it last said so.
    """
    claims: dict[str, dict[Link, Call]] = defaultdict(dict)
    judged = set()
    awaited: dict[str, float] = {}
    for call in case.calls:
        if call.route not in ("/v1/status", "/v1/balances") or call.expect or not call.status:
            continue
        life = case.timeline.lives[call.host]
        started = life.last(["start"], call.sent)
        if _awaits_signatures(case, call, started):
            awaited[call.host] = call.got
        if call.sent < awaited.get(call.host, -inf) + LAG_S:
            continue
        if call.route == "/v1/status" and started == life.last(["start"], call.got):
            owed = [
                link
                for link, claim in claims[call.host].items()
                if _is_owed(case, life, link, claim, call)
            ]
            if owed and (call.host, started) not in judged:
                resumed = case.tree.find((call.reply["resumed"] or {}).get("block"))
                newest = max(owed, key=lambda link: link.height)
                yield Check(
                    bool(resumed and resumed.holds(newest)), call, (newest.height, call.reply)
                )
            judged.add((call.host, started))
            if snapshot := case.tree.find(call.reply["snapshot"]):
                claims[call.host][snapshot] = call
        if call.reply["state"] == "conflict":
            claims[call.host].clear()


def _awaits_signatures(case: Case, status: Call, started: float) -> bool:
    """Only an upgrade leaves a host with a network file that lacks them."""
    is_upgraded = -inf < case.upgraded(status.host) <= started
    is_early = status.sent < started + LAPSE_S
    return is_upgraded and is_early and status.reply.get("release") == "unsigned"


def _is_owed(case: Case, life: Life, snapshot: Link, claim: Call, status: Call) -> bool:
    started = life.last(["start"], status.sent)
    # Damage can lie unread under later snapshots, until the whole ledger is wiped.
    wiped = life.last(["wipe"], started)
    return life.last(["damage"], status.got) <= wiped < claim.sent < started and all(
        tip.holds(snapshot) for tip in case.tree.best(claim.sent, started)
    )
