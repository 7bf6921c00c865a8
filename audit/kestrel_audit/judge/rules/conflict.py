"""Promise 3."""

from collections.abc import Iterator

from ...record import Call
from ..case import Case
from ..rule import Check
from ..timeline import SILENCE_S

_WARM_UP_S = 20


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
    """Nor is an invalid block, if honest providers outnumber its backers.

    The promise also excuses a lead of 6 blocks, which the player never gives a branch.
    """
    for call, link in case.confirmations():
        since = call.sent - SILENCE_S
        backers = sum(
            p.may_tell(["invalid-blocks"], since, call.got) for p in case.timeline.providers
        )
        honest = case.timeline.steady_providers(
            call.host, (call.sent if link.valid else link.at) - _WARM_UP_S, call.got
        )
        was_cut = any(cut.touches(since, call.got) for cut in case.timeline.lives[call.host].cuts)
        if (backers or not link.valid) and honest > backers and not was_cut:
            yield Check(link.valid, call, call.reply["block"])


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
