"""Applies every rule to each record, and reports on them together."""

import inspect
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from datetime import UTC, datetime
from functools import cache
from math import inf

from ..record import Call, Change, Event, Line
from .case import Case
from .rule import Check
from .rules import RULES

_LONGEST_FACTS = 700
# No rule looks further back than this for what a host should have done.
_STALLS_MATTER_S = 60


@dataclass
class Findings:
    """What one record shows. The counts and the examples are by rule."""

    extent: str
    checks: Counter[str] = field(default_factory=Counter)
    broken: Counter[str] = field(default_factory=Counter)
    broken_before_upgrade: Counter[str] = field(default_factory=Counter)
    examples: dict[str, list[str]] = field(default_factory=dict)


def examine(run: str, record: Iterable[Line], examples: int) -> Findings:
    case = Case(record)
    upgraded = cache(case.upgraded)
    findings = Findings(f"{run}: {_extent(case)}")
    for rule in RULES:
        name, broken = rule.__name__, []
        for check in rule(case):
            if not isinstance(check.where, str) and _moment(check) < upgraded(check.where.host):
                findings.broken_before_upgrade[name] += not check.holds
                continue
            findings.checks[name] += 1
            if not check.holds:
                broken.append(check)
        findings.broken[name] = len(broken)
        # Evenly spread, since neighbours tend to have one cause.
        chosen = broken[:: max(1, len(broken) // max(1, examples))][:examples]
        findings.examples[name] = [f"{run}, {_describe(case, check)}" for check in chosen]
    return findings


def report(findings: Sequence[Findings], *, is_partial: bool = False) -> bool:
    """Prints the verdict. A rule that no record put to the test fails too, unless `is_partial`."""
    for part in findings:
        print(part.extent)
    if earlier := sum((part.broken_before_upgrade for part in findings), Counter[str]()):
        print(f"\nThe older build, which is not on trial, broke: {_listed(earlier)}")
    failed = untested = 0
    print(f"\n{'rule':<44}{'checks':>10}{'broken':>8}")
    for rule in RULES:
        name = rule.__name__
        checks = sum(part.checks[name] for part in findings)
        broken = sum(part.broken[name] for part in findings)
        print(f"{name:<44}{checks:>10}{broken:>8}{'' if checks else '  UNTESTED'}")
        failed += bool(broken)
        untested += not checks
        if broken:
            print("    " + (inspect.getdoc(rule) or "").partition("\n")[0])
        for example in (example for part in findings for example in part.examples[name]):
            print(f"    - {example}")
    held = len(RULES) - failed - untested
    print(f"\nOf {len(RULES)} rules, {held} held, {failed} failed and {untested} were not tested")
    return not failed and (is_partial or not untested)


def _listed(counts: Counter[str]) -> str:
    return ", ".join(f"{count} {what}" for what, count in sorted(counts.items()))


def _extent(case: Case) -> str:
    changes = Counter[str](c.what for life in case.timeline.lives.values() for c in life.changes)
    orders = sum(1 for purse in case.purses for _ in purse.acknowledged())
    origins = Counter[str](purse.wallet.origin for purse in case.purses)
    mined = Counter(
        kind
        for kind, _ in {
            (item["kind"], item["txid"])
            for purse in case.last_purses()
            for view in purse.views[-1:]
            for item in view.mined()
        }
    )
    stall = max((stall.seconds for stall in case.stalls), default=0)
    return (
        f"{len(case.calls)} calls, {orders} acknowledged orders, {len(case.tree.links)} blocks, "
        f"longest stall {stall:.0f} s\n"
        f"  hosts: {_listed(changes)}\n  wallets: {_listed(origins)}\n  mined: {_listed(mined)}"
    )


def _moment(check: Check) -> float:
    match check.where:
        case Call(got=at) | Change(at=at) | Event(got=at):
            return at
        case _:
            return inf


def _describe(case: Case, check: Check) -> str:
    """A stall of the player excuses nothing, but it is named beside what it may explain."""
    at, where = _moment(check), check.where
    place = where
    if not isinstance(where, str):
        clock = datetime.fromtimestamp(at, UTC).time().isoformat("milliseconds")
        place = f"{where.host} at {clock}" + (f", {where.route}" if isinstance(where, Call) else "")
    if stalled := sum(s.seconds for s in case.stalls if 0 <= at - s.at <= _STALLS_MATTER_S):
        place = f"{place}, after stalls of {stalled:.0f} s"
    return f"{place}: {str(check.facts)[:_LONGEST_FACTS]}"
