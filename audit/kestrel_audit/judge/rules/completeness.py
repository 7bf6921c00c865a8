"""A wallet's figure is right, or it is unknown and says why."""

from bisect import bisect_left
from collections.abc import Iterator

from ...bitcoin import Tx, unshown
from ...record import Json
from ..case import SIGNING, Case, Purse, View, placed_items
from ..payload import Transfer, payload
from ..rule import Check
from ..timeline import LAG_S, touched

# A wallet has this long to ask every provider for the first blocks of its search.
_ASKING_S = 45
# By docs/lab/README.md, these give a wallet false answers in its search.
_HIDING_LIES = {"omit", "truncate", "babble"}


def complete_histories_are_whole(case: Case) -> Iterator[Check]:
    """A history lists all that was mined below its `incomplete_from`, and without one, all.

    Liars that hide transactions while no honest provider is there may lead a restored wallet's
    search past what it never listed, until an honest one has been back for 55 s.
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
                and _was_among_liars(case, purse, call.got)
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
            for item in view.mined():
                facts = (purse.wallet.origin, item)
                if item["tokens"] is None:
                    yield Check(bool(reply.get("unknown")), view.call, facts)
                if item["coin"] is None or item["kind"] == "unknown":
                    yield Check(
                        bool(reply.get("incomplete") or reply.get("unknown")), view.call, facts
                    )


def own_items_are_exact(case: Case) -> Iterator[Check]:
    """An item that was signed on this node always has its kind, its legs and its fee."""
    for purse in case.purses:
        signed = {
            item["id"]: call.got
            for call in purse.acknowledged()
            if call.route in (*SIGNING, "/v1/market/quotes")
            for item in placed_items(call)
            if item["txid"] not in case.signed_elsewhere(call)
        }
        for view in purse.views if signed else ():
            vague = [
                item
                for number, at in signed.items()
                if at < view.call.sent and (item := view.items.get(number)) and _is_vague(item)
            ]
            yield Check(not vague, view.call, (purse.wallet.origin, vague))


def only_spent_remainders_stay_unknown(case: Case) -> Iterator[Check]:
    """A synced wallet with a whole history knows each mined item, but for one kind of token leg.

    That is a restored wallet's leg which depends on a remainder that has been spent, since no
    transaction spells that amount out. Its other legs may be claims, and those must be true.
    """
    for purse in case.purses:
        balances = [call for call in purse.calls if call.route == "/v1/wallet/balance"]
        for view in purse.views:
            call = view.call
            place = bisect_left(balances, call.sent, key=lambda balance: balance.got)
            around = balances[max(0, place - 1) : place + 1]
            if (
                call.reply["incomplete_from"] is None
                and place > 0
                and all(balance.ok for balance in around)
                and case.timeline.has_most_providers(call.host, around[0].sent, call.got)
            ):
                unexplained = [
                    item
                    for item in view.mined()
                    if item["coin"] is None
                    or item["kind"] == "unknown"
                    or (
                        item["tokens"] is None
                        and not _has_true_claim(purse, view, item)
                        and not _has_spent_remainder(case, purse, view, item)
                    )
                ]
                yield Check(not unexplained, call, (purse.wallet.origin, unexplained))


def token_balances_need_no_search(case: Case) -> Iterator[Check]:
    """No search holds back the token balance, as it did in the builds before an upgrade."""
    for purse in case.purses:
        for call in purse.calls:
            if call.route == "/v1/wallet/balance" and call.sent > case.upgraded(call.host):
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


def _is_vague(item: Json) -> bool:
    return None in (item["tokens"], item["coin"], item["fee"]) or item["kind"] == "unknown"


def _was_among_liars(case: Case, purse: Purse, until: float) -> bool:
    """Whether a provider has hidden transactions from it while no honest one was at work."""
    spans = [
        (max(lie.start, purse.wallet.at), min(lie.end + LAG_S, until))
        for provider in case.timeline.providers
        for lie in provider.lies
        if _HIDING_LIES & set(lie.detail) and lie.touches(purse.wallet.at, until)
    ]
    return any(not case.timeline.steady_providers(purse.wallet.host, *span) for span in spans)


def _has_true_claim(purse: Purse, view: View, item: Json) -> bool:
    """Whether the proved and claimed legs of a restored wallet's transaction are what it moved."""
    legs = [it["tokens"] or it.get("claimed_tokens") for it in view.by_txid()[item["txid"]]]
    move = view.held.moves.get(item["txid"])
    is_true = move is not None and None not in legs and sum(map(int, legs)) == move.tokens
    return is_true and not purse.is_original


def _has_spent_remainder(case: Case, purse: Purse, view: View, item: Json) -> bool:
    """Whether the item's transaction makes or spends such an output of a restored wallet."""
    tx = case.truth.txs[unshown(item["txid"])]
    made = [(tx.txid, vout) for vout in range(len(tx.outputs))]
    return not purse.is_original and any(
        (txid, vout) not in view.held.entries
        and (parent := case.truth.txs.get(txid)) is not None
        and case.truth.words_of.get(parent.outputs[vout].script) == purse.wallet.words
        and _may_be_remainder(parent, vout)
        for txid, vout in made + [spend.outpoint for spend in tx.inputs]
    )


def _may_be_remainder(tx: Tx, vout: int) -> bool:
    """A recovery does not spell out its amount either."""
    found = payload(tx)
    return found is not None and vout == (
        found.remainder if isinstance(found, Transfer) else found.vout
    )
