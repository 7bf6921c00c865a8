"""What replies call certified. Older releases lack the field."""

from collections.abc import Iterator

from ...record import Call, Json
from ..case import Case, figures
from ..rule import Check
from ..tree import Link

# A provider may have a block this long before the record notes it.
_NOTED_S = 5


def certified_blocks_are_on_the_shown_chain(case: Case) -> Iterator[Check]:
    """The `certified` of a status, a balance or a history is its own block, or an ancestor."""
    for call, reply in _tagged(case):
        if reply.get("certified") and (shown := case.tree.find(reply["block"])):
            link = case.tree.find(reply["certified"])
            yield Check(bool(link and shown.holds(link)), call, reply)


def certified_blocks_have_most_of_the_roster(case: Case) -> Iterator[Check]:
    """Most providers can have signed a certified block, or the block of a certified item.

    They have run since it was mined, and have backed invalid blocks if it is one.
    """
    providers = case.timeline.providers
    for call, link in _certified(case):
        since = link.at - _NOTED_S
        signers = sum(
            not provider.is_gone(since, call.got)
            and (link.valid or provider.may_tell(["invalid-blocks"], since, call.got))
            for provider in providers
        )
        yield Check(2 * signers > len(providers), call, (link.height, signers))


def all_end_certified(case: Case) -> Iterator[Check]:
    """When the faults are over, every balance, history and mined item is certified."""
    last = {(c.host, c.route): c for c, _ in case.confirmations() if c.sent >= case.settled}
    for call in last.values():
        yield Check(call.reply.get("certified") == call.reply["block"], call, call.reply)
    for purse in case.last_purses():
        for view in (view for view in purse.views[-1:] if view.call.sent >= case.settled):
            block = view.call.reply["block"]
            yield Check(view.call.reply.get("certified", block) == block, view.call, block)
            for item in view.mined():
                yield Check(item.get("certified") is True, view.call, item)


def _tagged(case: Case) -> Iterator[tuple[Call, Json]]:
    for call in case.calls:
        if call.ok and call.route in ("/v1/status", "/v1/wallet/balance", "/v1/wallet/history"):
            yield call, call.reply
        elif found := figures(call):
            yield call, found


def _certified(case: Case) -> Iterator[tuple[Call, Link]]:
    for call, reply in _tagged(case):
        if link := case.tree.find(reply.get("certified")):
            yield call, link
    for view in (view for purse in case.purses for view in purse.views):
        blocks = (item["block"] for item in view.items.values() if item.get("certified"))
        for link in set(filter(None, map(case.tree.find, blocks))):
            yield view.call, link
