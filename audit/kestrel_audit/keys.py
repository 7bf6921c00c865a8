"""A wallet's keys from its words, by BIP39, BIP32, BIP86 and docs/reference/wallet.md."""

import hashlib
import hmac
from collections.abc import Iterator
from itertools import count

from coincurve import PrivateKey
from coincurve.utils import GROUP_ORDER_INT

from .bitcoin import sha256

_HARDENED = 1 << 31
_TEST_COIN = 1
_TOKEN_ACCOUNT = 4936532

# Each chain hands out this many keys, round and round. Older builds went on past them.
RING_KEYS = 500

Chain = tuple[int, int]
TOKEN_RECEIVING: Chain = (_TOKEN_ACCOUNT, 0)
RECEIVING: list[Chain] = [(0, 0), TOKEN_RECEIVING]
CHAINS: list[Chain] = [*RECEIVING, (0, 1), (_TOKEN_ACCOUNT, 1), (_TOKEN_ACCOUNT, 2)]


def is_for_tokens(chain: Chain) -> bool:
    return chain[0] == _TOKEN_ACCOUNT


def tagged_hash(tag: str, data: bytes) -> bytes:
    return sha256(2 * sha256(tag.encode()) + data)


def output_script(key: PrivateKey) -> bytes:
    return b"\x51\x20" + key.public_key.format()[1:]


def output_keys(words: str, chain: Chain, first: int = 0) -> Iterator[PrivateKey]:
    """The tweaked keys of one chain, from the given index on."""
    seed = hashlib.pbkdf2_hmac("sha512", words.encode(), b"mnemonic", 2048)
    master = hmac.digest(b"Bitcoin seed", seed, "sha512")
    key, code = PrivateKey(master[:32]), master[32:]
    account, branch = chain
    for step in (86 + _HARDENED, _TEST_COIN + _HARDENED, account + _HARDENED, branch):
        key, code = _child(key, code, step)
    for index in count(first):
        yield _tweaked(_child(key, code, index)[0])


def _child(key: PrivateKey, code: bytes, index: int) -> tuple[PrivateKey, bytes]:
    parent = b"\0" + key.secret if index >= _HARDENED else key.public_key.format()
    digest = hmac.digest(code, parent + index.to_bytes(4), "sha512")
    return key.add(digest[:32]), digest[32:]


def _tweaked(key: PrivateKey) -> PrivateKey:
    point = key.public_key.format()
    even = key if point[0] == 2 else PrivateKey.from_int(GROUP_ORDER_INT - key.to_int())
    return even.add(tagged_hash("TapTweak", point[1:]))
