"""Promise 3."""

from collections.abc import Iterator

from ...record import Call
from ..case import Case
from ..rule import Check
from ..timeline import LAPSE_S, touched

_WARM_UP_S = 20
_NEWS_S = 20
_LEAD_THAT_IS_ONLY_CUT = 2


def only_synced_nodes_confirm(case: Case) -> Iterator[Check]:
    """A node answers 200, with a block and balances of its own, exactly if it is `synced`."""
    for call in case.calls:
        if call.route == "/v1/balances" and call.status and not call.expect:
            is_synced = call.reply.get("state") == "synced"
            signs = {call.ok, call.status != 503, "block" in call.reply, "balances" in call.reply}
            yield Check(signs == {is_synced}, call, (call.status, call.reply))


def unshared_hashes_are_not_confirmed(case: Case) -> Iterator[Check]:
    """No block is confirmed for which every provider has signed a false ledger hash, or none.

    A refusal tests this only while a liar is there to offer such a block.
    """
    for call, link in case.confirmations():
        if _all_deny(case, link.at, call.got):
            yield Check(False, call, call.reply)
    for call in case.calls:
        if call.route == "/v1/balances" and call.status == 503 and _is_tempted(case, call):
            yield Check(True, call)


def invalid_blocks_are_not_confirmed(case: Case) -> Iterator[Check]:
    """Nor is an invalid block, if honest providers outnumber its backers, however far it leads.

    The promise excuses a branch whose rival is dead, which the player never lets it be.
    """
    for call, link in case.confirmations():
        since = call.sent - LAPSE_S
        backers = sum(
            p.may_tell(["invalid-blocks"], since, call.got) for p in case.timeline.providers
        )
        honest = case.timeline.steady_providers(
            call.host, (call.sent if link.valid else link.at) - _WARM_UP_S, call.got
        )
        was_cut = any(cut.touches(since, call.got) for cut in case.timeline.lives[call.host].cuts)
        if (backers or not link.valid) and honest > backers and not was_cut:
            yield Check(link.valid, call, call.reply["block"])


def outrun_nodes_refuse(case: Case) -> Iterator[Check]:
    """While a backed invalid branch leads by 3 and most providers dissent, nothing is confirmed.

    Nor is anything signed. A node has 20 s to learn of the branch.
    """
    invalid = [link for link in case.tree.links.values() if not link.valid]
    orders = [call for purse in case.purses for call in purse.new_signings()]
    asked = [call for call in case.calls if call.route == "/v1/balances" and call.status]
    timeline = case.timeline
    for call in asked + orders if invalid else ():
        since, life = call.sent - _NEWS_S, timeline.lives[call.host]
        valid_height = max(tip.height for tip in case.tree.best(call.got, call.got))
        lead = max((link.height for link in invalid if link.at <= since), default=0) - valid_height
        if (
            lead > _LEAD_THAT_IS_ONLY_CUT
            and not touched(life.cuts, since - LAPSE_S, call.got)
            and 2 * timeline.steady_providers(call.host, since, call.got) > len(timeline.providers)
            and any(
                provider.tells_all("invalid-blocks", since, call.got)
                and not touched(provider.troubles, since, call.got)
                for provider in timeline.providers
            )
        ):
            yield Check(not call.ok, call, (lead, call.reply))


def _is_tempted(case: Case, call: Call) -> bool:
    return (
        _all_deny(case, call.sent, call.got)
        and not all(provider.is_gone(call.sent, call.got) for provider in case.timeline.providers)
        and any(_all_deny(case, tip.at, call.got) for tip in case.tree.best(call.sent, call.sent))
    )


def _all_deny(case: Case, since: float, until: float) -> bool:
    return all(
        provider.is_gone(since, until) or provider.tells_all("wrong-ledger-hash", since, until)
        for provider in case.timeline.providers
    )
