"""Long polls, and the pages of a history."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from urllib.parse import parse_qs

from ...record import PAGE, POLL_S, Call
from ..case import Case
from ..rule import Check
from ..timeline import touched

# A poll has this long to reach its node, and its answer to follow a change.
_NEWS_S = 2


def long_polls_end_early_only_for_a_change(case: Case) -> Iterator[Check]:
    """A status that waits `after` a cursor has another cursor, or has waited as long as asked."""
    for call, after in _polls(case):
        has_waited = call.got - call.sent > POLL_S - 0.1
        yield Check(has_waited or call.reply["cursor"] != after, call, call.got - call.sent)


def long_polls_end_at_a_change(case: Case) -> Iterator[Check]:
    """It does not go on waiting once other calls have been given another cursor for 2 s."""
    looks = defaultdict(list)
    for call in case.calls:
        if call.route in ("/v1/status", "/v1/balances") and "cursor" in (call.reply or ()):
            looks[call.host].append(call)
    for call, after in _polls(case):
        calls = looks[call.host]
        first, end = (bisect_left(calls, at, key=lambda c: c.got) for at in (call.sent, call.got))
        news = [
            c.got for c in calls[first:end] if c.sent > call.sent and c.reply["cursor"] != after
        ]
        yield Check(not news or news[-1] - news[0] < _NEWS_S, call, (call.sent, news))


def pages_give_each_item_once(case: Case) -> Iterator[Check]:
    """A history's pages are newest first, and have each item that is there before and after."""
    for purse in case.purses:
        walk: list[Call] = []
        for call in (call for call in purse.calls if call.path.startswith(PAGE)):
            is_next = bool(walk) and call.path == f"{PAGE}&before={walk[-1].reply['next']}"
            walk = [*walk * is_next, call] if call.ok and (is_next or call.path == PAGE) else []
            if walk and call.reply["next"] is None:
                numbers = [item["id"] for page in walk for item in page.reply["items"]]
                earlier = [view for view in purse.views if view.call.got < walk[0].sent][-1:]
                later = list(purse.views_after(call))[:1]
                lists = [set(view.items | view.orders) for view in earlier + later]
                lacking = lists[0] & lists[1] - set(numbers) if earlier and later else set()
                is_sorted = all(a > b for a, b in pairwise(numbers))
                yield Check(is_sorted and not lacking, call, (lacking, numbers))


def _polls(case: Case) -> Iterator[tuple[Call, str]]:
    """Those that a node answered while it was at work, with their cursors."""
    for call in case.answers("/v1/status"):
        after = parse_qs(call.path.partition("?")[2]).get("after")
        if after and not touched(case.timeline.lives[call.host].troubles, call.sent, call.got):
            yield call, after[0]
