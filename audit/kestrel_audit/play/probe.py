"""A fixed walk, on a quiet network, through outcomes that the manual states."""

import asyncio

from ..address import taproot_address
from .owner import Owner
from .process import PASSPHRASE

_SEND = "/v1/wallet/send"


async def probe(owner: Owner) -> None:
    """Takes a funded wallet on a plain node."""
    await _guards(owner)
    await _bad_input(owner)
    await _keys(owner)
    await _passphrase(owner)


def _payment(owner: Owner, purpose: str) -> dict[str, str]:
    return {
        "to": taproot_address("kst", owner.host.world.dice(purpose).randbytes(32)),
        "amount": "7",
    }


async def _guards(owner: Owner) -> None:
    call = owner.client.call
    await call("/v1/status", headers={"Host": "kestrel.invalid"}, expect="bad_host")
    await call("/v1/status", headers={"Origin": "http://kestrel.invalid"}, expect="bad_origin")
    for route in ("/v1/wallet", "/v1/wallet/backup", "/v1/wallet/events", "/v1/market/book"):
        await call(route, headers={"Authorization": "Bearer wrong"}, expect="bad_token")
    await call("/v1/wallet", {"passphrase": ""}, expect="wallet_exists")
    second = ["node", "--relay=false", "--api=127.0.0.1:0"]
    await owner.client.command(second, expect="refused")


async def _bad_input(owner: Owner) -> None:
    call, payment = owner.client.call, _payment(owner, "never paid")
    if (await call("/v1/wallet")).reply.get("takes_bare_keys") is False:
        await call(_SEND, payment, key="undeclared", expect="bare_key")
        await call("/v1/wallet/only-copy", {}, expect="ok")
    await call(_SEND, payment | {"dryrun": True}, key="misspelt", expect="bad_request")
    await call(_SEND, payment | {"to": payment["to"][:-1]}, expect="bad_address")
    await call(_SEND, payment | {"amount": "-1"}, expect="bad_amount")
    await call(_SEND, payment | {"amount": "9" * 15}, key="too much", expect="insufficient_tokens")
    await call("/v1/wallet/take", {"offer": "kstoffer1qqqq"}, expect="bad_offer")
    await call("/v1/wallet/take", {"offer": "q" * 300_000}, expect="too_large")
    await call("/v1/wallet/history/999999", expect="not_found")
    await call("/v1/amount?text=1,234&asset=coin", expect="bad_amount")
    await call("/v1/amount?text=1.234,5&asset=coin", expect="ok")
    addresses = [f"address={_payment(owner, str(number))['to']}" for number in range(501)]
    await call("/v1/balances?" + "&".join(addresses[:500]), expect="ok")
    await call("/v1/balances?" + "&".join(addresses), expect="refused")
    await owner.client.command(["send", payment["to"], "7"], expect="refused")


async def _keys(owner: Owner) -> None:
    call, payment = owner.client.call, _payment(owner, "paid once")
    await asyncio.gather(*(call(_SEND, payment, key="at once", expect="ok") for _ in range(12)))
    await call(_SEND, payment | {"amount": "8"}, key="at once", expect="key_reused")
    await call(_SEND, _payment(owner, "after a refusal"), key="too much", expect="ok")


async def _passphrase(owner: Owner) -> None:
    call = owner.client.call
    await call("/v1/wallet/lock", {}, expect="ok")
    await call(_SEND, _payment(owner, "while locked"), key="while locked", expect="locked")
    await call("/v1/wallet/unlock", {"passphrase": "wrong"}, expect="wrong_passphrase")
    await call("/v1/wallet/words", {"passphrase": "wrong"}, expect="wrong_passphrase")
    await call("/v1/wallet/unlock", {"passphrase": PASSPHRASE}, expect="ok")
