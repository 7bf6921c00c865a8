"""Promise 2. A reply passes if it was true at any moment between its request and its arrival."""

from collections import defaultdict
from collections.abc import Iterator

from ...record import Call
from ..case import Case, is_confirmation
from ..rule import Check
from ..timeline import LAG_S, LAPSE_S, Spell, touched
from ..tree import Link

_MOST_BEHIND = 2
_NEWS_S = 20
_SLEEP_S = 3
# The manual leaves this to each scenario. It allows for a lapsed silence and a deep replay.
_GIVE_UP_S = 60
_QUIET_INTERVALS = 13
# What miners' clocks explain, and a few seconds for the node to notice.
_MINERS_CLOCKS_S = 60 + 5
_NEWEST_HEADERS = 3
# A provider has this long to get a block from its own full node, whatever failed before.
_RETRY_S = 10
_LIES_ABOUT_THE_TIP = ("stale", "frozen", "replay-statements", "invalid-blocks")


def served_nodes_are_current(case: Case) -> Iterator[Check]:
    """With an honest provider, a synced node is within 2 blocks of a chain best in the last 20 s.

    Blocks from before its start or its waking get no such allowance.
    """
    for call, link in case.confirmations():
        if link.valid and case.timeline.is_served(call.host, call.sent, call.got):
            life = case.timeline.lives[call.host]
            woke = [sleep.end for sleep in _sleeps(case, call.host) if sleep.start <= call.sent]
            since = max(call.sent - _NEWS_S, life.last(["start"], call.sent), *woke[-1:])
            yield _near_best(case, call, link, since)


def unserved_nodes_are_recent(case: Case) -> Iterator[Check]:
    """Without one, it is within 2 of a chain best in the last 55 s, unless told a false tip."""
    for call, link in case.confirmations():
        since = call.sent - LAPSE_S
        if link.valid and not case.timeline.is_served(call.host, call.sent, call.got):
            misled = any(
                provider.may_tell(_LIES_ABOUT_THE_TIP, since, call.got)
                or touched(provider.lost_full_node, since, call.got)
                for provider in case.timeline.providers
            )
            if not misled:
                yield _near_best(case, call, link, since)


def old_tips_are_not_confirmed(case: Case) -> Iterator[Check]:
    """No block is confirmed whose newest 3 headers are older than 13 intervals and a minute.

    A clock that is slow excuses that much more. A refusal tests this only while the chain is old.
    """
    limit_s: int = _QUIET_INTERVALS * case.world.network["chain"]["spacing_s"] + _MINERS_CLOCKS_S

    def is_old(link: Link, call: Call) -> bool:
        newest = max(below.raw.time for below in link.chain[-_NEWEST_HEADERS:])
        if (age_s := call.sent - newest) <= limit_s:
            return False
        clocks = case.timeline.lives[call.host].clocks
        offsets = [int(c.detail[0]) for c in clocks if c.touches(call.sent - LAG_S, call.got)]
        return age_s + min([0, *offsets]) > limit_s

    for call, link in case.confirmations():
        if is_old(link, call):
            yield Check(
                False, call, f"block {link.height} is {call.sent - link.raw.time:.0f} s old"
            )
    for calls in _balance_calls(case).values():
        for call in calls:
            if not call.ok and all(is_old(t, call) for t in case.tree.best(call.sent, call.got)):
                yield Check(True, call)


def no_block_is_shown_for_long(case: Case) -> Iterator[Check]:
    """A node is not synced 13 block intervals and 55 s after it first confirmed the same block.

    The count begins anew at a start. `old_tips_are_not_confirmed` bounds it across starts.
    """
    limit_s = _QUIET_INTERVALS * case.world.network["chain"]["spacing_s"] + LAPSE_S
    for host, calls in _balance_calls(case).items():
        life, shown, first = case.timeline.lives[host], None, calls[0]
        for call in calls:
            if life.last_start(call.got) > first.sent:
                shown = None
            if call.ok and call.reply["block"] != shown:
                shown, first = call.reply["block"], call
            if shown and call.sent - first.got > limit_s:
                yield Check(not call.ok, call, f"{shown} for {call.sent - first.got:.0f} s")


def providers_need_no_second_block(case: Case) -> Iterator[Check]:
    """An honest provider shows a block that has been the tip for 10 s, whatever call failed."""
    for host, calls in _balance_calls(case).items():
        for call in calls if host in case.timeline.honest else ():
            since = call.sent - _RETRY_S
            tips = case.tree.best(since, call.got)
            if len(tips) == 1 and not touched(case.timeline.lives[host].troubles, since, call.got):
                shown = call.ok and case.tree.find(call.reply["block"])
                yield Check(shown is tips[0], call, (tips[0].height, call.reply))


def lonely_nodes_confirm_nothing(case: Case) -> Iterator[Check]:
    """After 29 s without a provider, a node is not synced."""
    for call in case.calls:
        if call.status and case.timeline.is_alone(call.host, call.sent, call.got):
            yield Check(not is_confirmation(call), call, call.reply)


def lonely_nodes_sign_nothing(case: Case) -> Iterator[Check]:
    """Nor does it take a new payment or swap."""
    for purse in case.purses:
        for first in purse.new_signings():
            if case.timeline.is_alone(first.host, first.sent, first.got):
                yield Check(not first.ok, first, first.reply)


def woken_nodes_say_unsynced(case: Case) -> Iterator[Check]:
    """After a pause of 3 s or more, the very first answer is `unsynced`."""
    for host, calls in _balance_calls(case).items():
        for sleep in _sleeps(case, host):
            if waiting := [call for call in calls if sleep.covers(call.sent, call.sent)]:
                yield Check(not all(call.ok for call in waiting), waiting[0], waiting[0].reply)


def served_nodes_get_synced(case: Case) -> Iterator[Check]:
    """A sound node with an honest provider is never unsynced for a minute on end.

    One whose clock is fast needs most of the providers, for its owner to accept their time.
    """
    quiet_s = _QUIET_INTERVALS * case.world.network["chain"]["spacing_s"]
    for host, calls in _balance_calls(case).items():
        life, last_synced = case.timeline.lives[host], calls[0].sent
        fast = [spell for spell in life.clocks if int(spell.detail[0]) > quiet_s]
        for call in calls:
            since = call.sent - _GIVE_UP_S
            last_synced = call.got if call.ok else last_synced
            is_fast = touched(fast, since, call.got)
            is_served = case.timeline.has_most_providers if is_fast else case.timeline.is_served
            if is_served(host, since, call.got) and not touched(life.troubles, since, call.got):
                yield Check(last_synced >= since, call, call.reply["reason"])


def all_end_at_the_tip(case: Case) -> Iterator[Check]:
    """When the faults are over, every node and every wallet confirms the very tip."""
    tips = case.tree.best(case.settled, case.settled)
    last = {(c.host, c.route): link for c, link in case.confirmations() if c.sent >= case.settled}
    due = [(node, "/v1/balances") for node in case.world.nodes]
    due += [(purse.wallet.host, "/v1/wallet/balance") for purse in case.last_purses()]
    for host, route in due:
        yield Check(last.get((host, route)) in tips, host, route)


def _near_best(case: Case, call: Call, link: Link, since: float) -> Check:
    distance = min(map(link.distance, case.tree.best(since, call.got)))
    return Check(distance <= _MOST_BEHIND, call, f"height {link.height} is {distance} blocks off")


def _sleeps(case: Case, host: str) -> list[Spell]:
    return [s for s in case.timeline.lives[host].frozen if s.end - s.start >= _SLEEP_S]


def _balance_calls(case: Case) -> dict[str, list[Call]]:
    by_host = defaultdict(list)
    for call in case.calls:
        if call.route == "/v1/balances" and call.status in (200, 503):
            by_host[call.host].append(call)
    return by_host
