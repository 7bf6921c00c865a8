"""Applies every rule, and reports."""

import inspect
from collections import Counter
from collections.abc import Iterable
from datetime import UTC, datetime

from ..record import Call, Change, Event, Line
from .case import Case
from .rule import Check
from .rules import RULES

_LONGEST_FACTS = 700


def report(record: Iterable[Line], examples: int) -> bool:
    """Prints the verdict. A rule that was never put to the test fails the record too."""
    case = Case(record)
    _print_extent(case)
    failed = 0
    print(f"\n{'rule':<40}{'checks':>10}{'broken':>8}")
    for rule in RULES:
        checks, broken = 0, []
        for check in rule(case):
            checks += 1
            if not check.holds:
                broken.append(check)
        print(f"{rule.__name__:<40}{checks:>10}{len(broken):>8}{'' if checks else '  UNTESTED'}")
        failed += bool(broken or not checks)
        if broken:
            print("    " + (inspect.getdoc(rule) or "").partition("\n")[0])
        # Evenly spread, since neighbours tend to have one cause.
        for check in broken[:: max(1, len(broken) // max(1, examples))][:examples]:
            print(f"    - {_place(check)}: {str(check.facts)[:_LONGEST_FACTS]}")
    print(
        f"\n{failed} of {len(RULES)} rules failed" if failed else f"\nAll {len(RULES)} rules held"
    )
    return not failed


def _print_extent(case: Case) -> None:
    changes = Counter(c.what for life in case.timeline.lives.values() for c in life.changes)
    orders = sum(1 for purse in case.purses for _ in purse.acknowledged())
    origins = Counter(purse.wallet.origin for purse in case.purses)
    mined = Counter(
        kind
        for kind, _ in {
            (item["kind"], item["txid"])
            for purse in case.last_purses()
            for view in purse.views[-1:]
            for item in view.mined()
        }
    )
    print(f"{len(case.calls)} calls, {orders} acknowledged orders, {len(case.tree.links)} blocks")
    for name, counts in (("hosts", changes), ("wallets", origins), ("mined", mined)):
        print(f"{name}: " + ", ".join(f"{count} {what}" for what, count in sorted(counts.items())))


def _place(check: Check) -> str:
    def clock(at: float) -> str:
        return datetime.fromtimestamp(at, UTC).time().isoformat("milliseconds")

    match check.where:
        case Call(host=host, got=got, route=route):
            return f"{host} at {clock(got)}, {route}"
        case Change(host=host, at=at) | Event(host=host, got=at):
            return f"{host} at {clock(at)}"
        case text:
            return str(text)
