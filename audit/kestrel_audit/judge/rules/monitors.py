"""What monitors say of providers. On two monitors' word a wallet stops waiting for one."""

from collections.abc import Iterator
from math import inf

from ...record import Call, Json
from ..case import Case
from ..rule import Check
from ..timeline import touched

# A monitor notes a provider's return, or its silence, well within this time.
_NOTICE_S = 30
# It reports no symptom that has lasted for less.
_REPORTED_AFTER_S = 10
# A fault of the index lasts this long, unless a block has shown a root to be false.
_UNPROVED_S = 600


def monitors_report_no_sound_provider(case: Case) -> Iterator[Check]:
    """An honest provider that has been at work for 30 s has no outage of 10 s or more."""
    for call, name, entry in _entries(case):
        life = case.timeline.lives[name]
        if not touched(life.troubles + life.lies, call.sent - _NOTICE_S, call.got):
            yield Check((entry["outage_s"] or 0) < _REPORTED_AFTER_S, call, entry)


def monitors_report_dead_providers(case: Case) -> Iterator[Check]:
    """A provider that has been down for 30 s has an outage, if most of the others are at work."""
    for call, name, entry in _entries(case):
        span = call.sent - _NOTICE_S, call.got
        lives = case.timeline.providers
        at_work = sum(not touched(life.troubles + life.lies, *span) for life in lives)
        if case.timeline.lives[name].is_gone(*span) and 2 * at_work > len(lives):
            yield Check(entry["outage"] is not None, call, entry)


def monitors_call_no_true_index_unproved(case: Case) -> Iterator[Check]:
    """Only a provider that has lied, or was not at work in the last ten minutes, is unproved."""
    for call, name, entry in _entries(case):
        life = case.timeline.lives[name]
        # Its first trouble is the time before its first start, in which it owed nothing.
        was_away = touched(life.troubles[1:], call.sent - _UNPROVED_S, call.got)
        if not was_away and not touched(life.lies, -inf, call.got):
            yield Check(entry.get("index") != "unproved", call, entry)


def _entries(case: Case) -> Iterator[tuple[Call, str, Json]]:
    """What each monitor that has been at work for 30 s says of each provider."""
    for call in case.answers("/v1/monitor"):
        if not touched(case.timeline.lives[call.host].troubles, call.sent - _NOTICE_S, call.got):
            for name, entry in zip(case.world.providers, call.reply["providers"], strict=True):
                yield call, name, entry
