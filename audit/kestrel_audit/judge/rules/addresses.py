"""The addresses that a wallet hands out, one to each payer."""

from collections.abc import Iterator

from ...keys import RING_KEYS
from ...record import Call
from ..case import Case
from ..rule import Check

_KINDS = ("token", "coin")


def fresh_addresses_await_no_payer(case: Case) -> Iterator[Check]:
    """A fresh address has not been given before, and is never given again."""
    for purse in case.purses:
        is_fresh: dict[str, bool] = {}
        for call in purse.answers("/v1/wallet/receive"):
            for address in (call.reply[f"{kind}_address"] for kind in _KINDS):
                is_shared = address in is_fresh and (is_fresh[address] or _is_fresh(call))
                is_fresh[address] = _is_fresh(call)
                yield Check(not is_shared, call, (address, call.reply))


def fresh_addresses_run_out_last(case: Case) -> Iterator[Check]:
    """A wallet says `no_fresh_address` only once it has given all 500 of one kind.

    One of them may be a usual address that the record lacks.
    """
    for purse in case.purses:
        given: dict[str, set[str]] = {kind: set() for kind in _KINDS}
        for call in (call for call in purse.calls if call.route == "/v1/wallet/receive"):
            for kind in _KINDS if call.ok else ():
                given[kind].add(call.reply[f"{kind}_address"])
            if call.code == "no_fresh_address":
                most = max(map(len, given.values()))
                yield Check(most >= RING_KEYS - 1, call, most)


def _is_fresh(call: Call) -> bool:
    return bool(call.body and call.body.get("fresh"))
