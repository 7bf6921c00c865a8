"""The API's manners, the providers' standing, and the processes themselves."""

from collections import Counter
from collections.abc import Iterator
from math import inf

from ...record import Call, Change
from ..case import Case, asks_whole_history, is_whole_history
from ..rule import Check
from ..timeline import LAG_S, TOKEN_LOSSES, touched

_ROSTER_S = 120
# Ten minutes, and time for a heartbeat to say so.
_REPAIR_S = 600 + 20
# A node at rest, and 512 connections that each fill a head and a body.
_MOST_KB = 64 * 1024 + 512 * (64 + 256)
_STATES = {
    "synced": "current",
    "unsynced": "starting catching_up no_provider no_current_provider awaiting_providers "
    "chain_quiet clock upgrade local_fault no_full_node",
    "conflict": "ledger_mismatch disputed_branch",
}
_ERRORS = {
    400: "bad_request bad_amount bad_address bad_seed bad_offer",
    401: "bad_token",
    403: "bad_host bad_origin locked wrong_passphrase",
    404: "no_wallet not_found",
    409: "wallet_exists key_reused key_used_elsewhere key_undecided key_expired key_unverifiable "
    "bare_key no_fresh_address resume_required wrong_state in_progress changed crossed",
    410: "events_expired",
    413: "too_large",
    422: "insufficient_tokens insufficient_coin too_many_inputs offer_unknown unsafe bad_file "
    "no_match",
    503: "unsynced rescanning busy stopping",
    507: "storage outcome_unknown",
}
# docs/reference/api.md leaves these to the OpenAPI description.
_BAD_BALANCE_QUERY = "bad_address no_address too_many_addresses bad_wait"


def stated_outcomes_hold(case: Case) -> Iterator[Check]:
    """Guards, bad input, a reused key, a roster and a reproduced release end as the manual says."""
    for call in case.calls:
        if call.expect:
            outcomes = ["ok"] if call.ok else ["refused", call.code]
            yield Check(call.expect in outcomes, call, (call.expect, call.command, call.reply))


def acts_reach_their_ends(case: Case) -> Iterator[Check]:
    """No act waits in vain for a node, or has an order refused that nothing should stop."""
    for act in case.acts:
        yield Check(act.stuck is None, act.act, act.stuck)


def refusals_have_codes(case: Case) -> Iterator[Check]:
    """Every refusal has a code, and none is an internal error."""
    watchers = {call.host for call in case.answers("/v1/wallet/watch")}
    for call in case.calls:
        if call.status and not call.ok and not (call.is_unsigned and call.host in watchers):
            yield Check(
                call.code is not None and call.status != 500, call, (call.status, call.reply)
            )


def codes_are_those_of_the_manual(case: Case) -> Iterator[Check]:
    """Each code over HTTP is one that the manual gives for that state, or for that status.

    Only a host that has been told to stop says `stopping`.
    """
    for call in case.calls:
        if call.code and not call.command:
            codes = _STATES.get(call.reply.get("state")) or _ERRORS.get(call.status, "")
            if (call.route, call.status) == ("/v1/balances", 400):
                codes = _BAD_BALANCE_QUERY
            if call.route == "/v1/clock/accept":
                codes += " clock_not_ahead too_few_providers"
            is_true = call.code != "stopping" or touched(
                case.timeline.lives[call.host].stopping, call.sent, call.got
            )
            yield Check(call.code in codes.split() and is_true, call, (call.status, call.reply))


def api_tokens_last(case: Case) -> Iterator[Check]:
    """A folder's API token is never refused, and changes at no restart but after a power cut."""
    first: dict[tuple[str, float], str] = {}
    for call in case.calls:
        life = case.timeline.lives[call.host]
        is_guarded = call.route.startswith(("/v1/wallet", "/v1/market")) and not call.expect
        if is_guarded and call.status and not touched(life.changing_token, call.sent, call.got):
            spell = (call.host, life.last(TOKEN_LOSSES, call.sent))
            is_same = bool(call.command) or first.setdefault(spell, call.token) == call.token
            yield Check(is_same and call.code != "bad_token", call, (call.token, call.code))


def wallets_always_open(case: Case) -> Iterator[Check]:
    """A wallet gives its whole history after every fault, even with one copy damaged.

    It may refuse while its disk is full, and a restored one until it first exists.
    """
    for purse in case.purses:
        life = case.timeline.lives[purse.wallet.host]
        exists = purse.views[0].call.got if purse.views else case.settled
        for call in purse.calls:
            if asks_whole_history(call):
                excuses = {
                    "storage": touched(life.full_disk, call.sent - LAG_S, call.got),
                    "bad_token": touched(life.changing_token, call.sent, call.got),
                    "no_wallet": not purse.is_original and call.sent < exists,
                }
                is_excused = excuses.get(call.code or "", False)
                yield Check(is_whole_history(call) or is_excused, call, call.reply)


def honest_providers_are_never_blamed(case: Case) -> Iterator[Check]:
    """Blame rests on proof, so it never falls on a provider that has told no lie."""
    for call in case.answers("/v1/providers"):
        for name, entry in zip(case.world.providers, call.reply["providers"], strict=True):
            if name in case.timeline.honest:
                yield Check(entry["blame"] is None, call, entry)


def valid_blocks_bar_no_honest_provider(case: Case) -> Iterator[Check]:
    """Until there is an invalid block, no node bars a provider that has told no lie.

    A bar would let fewer liars outvote the honest. No act keeps one behind for ten minutes.
    """
    invalid = min((link.at for link in case.tree.links.values() if not link.valid), default=inf)
    for call in case.answers("/v1/providers"):
        for name, entry in zip(case.world.providers, call.reply["providers"], strict=True):
            if call.got < invalid and name in case.timeline.honest:
                yield Check(not entry.get("overruled"), call, (name, entry.get("standing")))


def true_proofs_are_never_called_false(case: Case) -> Iterator[Check]:
    """Every run proof here is true, so no folder that has met one holds evidence against it."""
    for life in case.timeline.lives.values():
        for change in life.changes:
            if change.what == "proofs":
                yield Check(not change.detail, change, change.detail)


def repaired_providers_count_again(case: Case) -> Iterator[Check]:
    """A provider that has been right for ten minutes is no longer blamed by a node that saw it."""
    for call in case.answers("/v1/providers"):
        since, node = call.sent - _REPAIR_S, case.timeline.lives[call.host]
        if touched(node.troubles + node.cuts, since, call.got):
            continue
        for life, entry in zip(case.timeline.providers, call.reply["providers"], strict=True):
            if entry["blame"] and not touched(life.lies + life.troubles, since, call.got):
                yield Check(entry["standing"] != "blamed", call, entry)


def rosters_only_rise(case: Case) -> Iterator[Check]:
    """A node never has an older roster than its folder once had, and all end on the newest.

    One that it took while its disk was full need last only as long as the process.
    """
    newest = max((call.reply["roster"] for call in case.answers("/v1/roster")), default=1)
    steps: list[tuple[float, Call | Change]] = [(c.sent, c) for c in case.answers("/v1/providers")]
    steps += [(c.at, c) for life in case.timeline.lives.values() for c in life.changes]
    held: Counter[str] = Counter()
    saved: Counter[str] = Counter()
    copied: Counter[str] = Counter()
    for _, step in sorted(steps, key=lambda pair: pair[0]):
        host = step.host
        if isinstance(step, Call):
            least = newest if step.sent >= case.settled else held[host]
            yield Check(step.reply["roster"] >= least, step, (least, step.reply["roster"]))
            held[host] = max(held[host], step.reply["roster"])
            if not touched(case.timeline.lives[host].full_disk, step.sent, step.got):
                saved[host] = held[host]
        elif step.what == "start":
            held[host] = saved[host]
        elif step.what == "copy_folder":
            copied[host] = saved[host]
        elif step.what in ("new_folder", "old_folder"):
            held[host] = saved[host] = copied[host] if step.what == "old_folder" else 0


def new_rosters_spread(case: Case) -> Iterator[Check]:
    """A node at work beside an honest provider has a new roster within two minutes."""
    for published in case.answers("/v1/roster"):
        for call in case.answers("/v1/providers"):
            since = call.sent - _ROSTER_S
            if (
                since >= published.got
                and not touched(case.timeline.lives[call.host].troubles, since, call.got)
                and case.timeline.is_served(call.host, since, call.got)
            ):
                roster = call.reply["roster"]
                yield Check(roster >= published.reply["roster"], call, roster)


def callers_take_little_memory(case: Case) -> Iterator[Check]:
    """Callers with no token can't make a node hold much more than the stated limits allow."""
    for life in case.timeline.lives.values():
        for change in life.changes:
            if change.what == "memory":
                yield Check(int(change.detail[0]) <= _MOST_KB, change, f"{change.detail[0]} KB")


def no_process_dies_by_itself(case: Case) -> Iterator[Check]:
    """Every process starts, runs until it is ended, and then ends."""
    for life in case.timeline.lives.values():
        for change in life.changes:
            if change.what in ("down", "died"):
                yield Check(change.what == "down", change, change.detail)
