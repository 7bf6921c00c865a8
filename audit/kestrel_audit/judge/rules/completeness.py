"""A wallet's figure is right, or it is unknown and says why."""

from collections.abc import Iterator

from ..case import Case
from ..rule import Check
from ..timeline import touched

# A wallet has this long to ask every provider for the first blocks of its search.
_ASKING_S = 45


def complete_histories_are_whole(case: Case) -> Iterator[Check]:
    """A history lists all that was mined below its `incomplete_from`, and without one, all.

    With no honest provider, liars may lead a restored wallet's search past what it never listed.
    """
    for purse in case.purses:
        once_listed: set[str] = set()
        for view in purse.views:
            admitted = view.call.reply["incomplete_from"]
            call = view.call
            may_be_misled = (
                admitted is not None
                and not purse.is_original
                and not case.timeline.is_served(call.host, call.sent, call.got)
                and any(touched(p.lies, purse.wallet.at, call.got) for p in case.timeline.providers)
            )
            below = view.tip.height + 1 if admitted is None else admitted
            listed = view.by_txid().keys()
            # An offer's first transaction and a cancellation belong to the item that they serve.
            serving = {item["txid"] for item in view.items.values()}
            serving |= {i["offer"]["outpoint"][:64] for i in view.items.values() if i["offer"]}
            missing = [
                (txid, move.block.height, move.tokens, move.coin)
                for txid, move in view.held.moves.items()
                if move.block.height < below
                and move.block.valid
                and txid not in (listed if move.tokens else serving)
                and (move.tokens or move.coin != -move.fee)
                and (txid in once_listed or not may_be_misled)
            ]
            once_listed |= listed
            facts = (purse.wallet.origin, view.tip.height, admitted, len(missing), missing)
            yield Check(not missing, view.call, facts)


def unknown_figures_have_reasons(case: Case) -> Iterator[Check]:
    """An unknown total, an incomplete history and an unknown amount or kind each say why."""
    for purse in case.purses:
        for call in purse.answers("/v1/wallet/balance"):
            if call.reply["coin"]["total"] is None:
                yield Check(bool(call.reply["coin"].get("unknown")), call, call.reply["coin"])
        for view in purse.views:
            reply = view.call.reply
            if reply["incomplete_from"] is not None:
                yield Check(bool(reply.get("incomplete")), view.call, reply["incomplete_from"])
            elif unknown := [
                item
                for item in view.mined()
                if None in (item["tokens"], item["coin"]) or item["kind"] == "unknown"
            ]:
                yield Check(bool(reply.get("unknown")), view.call, (purse.wallet.origin, unknown))


def token_balances_need_no_search(case: Case) -> Iterator[Check]:
    """A search that is under way does not hold back the token balance.

    It may if the wallet came from words that an older build took past the ring.
    """
    for purse in case.purses:
        is_far = purse.wallet.words in case.truth.far_wallets
        for call in () if is_far and purse.wallet.origin.endswith("words") else purse.calls:
            if call.route == "/v1/wallet/balance":
                yield Check(call.code != "rescanning", call, (purse.wallet.origin, call.reply))


def pruning_is_named(case: Case) -> Iterator[Check]:
    """The check of a provider names its pruned full node, and so does a search that it holds up."""
    lives = case.timeline.lives
    for call in case.calls:
        is_check = call.command and call.command[:2] == ["provider", "check"]
        if is_check and any(spell.covers(call.sent, call.got) for spell in lives[call.host].pruned):
            yield Check("prun" in str(call.reply), call, call.reply)
    for purse in case.purses:
        for call in purse.readings:
            since = call.sent - _ASKING_S
            if (
                call.reply["rescanning_from"] is not None
                and purse.wallet.at < since
                and not touched(lives[call.host].troubles + lives[call.host].cuts, since, call.got)
                and all(
                    any(spell.covers(since, call.got) for spell in provider.pruned)
                    for provider in case.timeline.providers
                )
            ):
                yield Check("prun" in str(call.reply), call, call.reply["gaps"])
