"""The addresses that a wallet hands out, one to each payer."""

from collections import defaultdict
from collections.abc import Iterator

from ...address import script_of
from ...keys import RING_KEYS
from ...record import Call
from ..case import Case, Purse
from ..rule import Check

_KINDS = ("token", "coin")
# A wallet that is at work has this long to find a mined payment.
_NEWS_S = 20


def fresh_addresses_await_no_payer(case: Case) -> Iterator[Check]:
    """A fresh address is new, or has been paid since it was last given and is said to be reused."""
    payments = _payments(case)
    for purse in case.purses:
        given: dict[bytes, float] = {}
        for call in _requests(purse):
            for kind in _KINDS if call.ok else ():
                script, holds = script_of(call.reply[f"{kind}_address"]), True
                if script in given:
                    is_paid = any(given[script] < at < call.got for at in payments[script])
                    holds = is_paid and bool(call.reply.get(f"{kind}_reused"))
                given[script] = call.sent
                yield Check(holds, call, (kind, call.reply))


def fresh_addresses_run_out_last(case: Case) -> Iterator[Check]:
    """A wallet says `no_fresh_address` only if all 500 of one kind are handed out and unpaid.

    One of them may be the address that it gives without `fresh`.
    """
    payments = _payments(case)
    for purse in case.purses:
        given: dict[str, dict[bytes, float]] = {kind: {} for kind in _KINDS}
        for call in _requests(purse):
            for kind in _KINDS if call.ok else ():
                given[kind][script_of(call.reply[f"{kind}_address"])] = call.sent
            if call.code == "no_fresh_address":
                known = call.sent - _NEWS_S
                unpaid = max(
                    sum(
                        not any(since < at < known for at in payments[s])
                        for s, since in times.items()
                    )
                    for times in given.values()
                )
                yield Check(unpaid >= RING_KEYS - 1, call, unpaid)


def _requests(purse: Purse) -> Iterator[Call]:
    calls = (call for call in purse.calls if call.route == "/v1/wallet/receive")
    return (call for call in calls if call.body and call.body["fresh"])


def _payments(case: Case) -> dict[bytes, list[float]]:
    """When blocks of any fork paid each of the wallets' scripts."""
    found = defaultdict(list)
    for link in case.tree.links.values():
        for output in (output for tx in link.raw.txs for output in tx.outputs):
            if output.script in case.truth.words_of:
                found[output.script].append(link.at)
    return found
