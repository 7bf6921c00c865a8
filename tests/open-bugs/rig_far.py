"""Adds to rig_wallet.py: a wallet's keys as other software derives them, to pay past the rings and to detach tokens."""

import hmac
from rig_wallet import *

P, N = 2**256 - 2**32 - 977, 0xFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFEBAAEDCE6AF48A03BBFD25E8CD0364141
G = (
    0x79BE667EF9DCBBAC55A06295CE870B07029BFCDB2DCE28D959F2815B16F81798,
    0x483ADA7726A3C4655DA4FBFC0E1108A8FD17B448A68554199C47D08FFB10D4B8,
)


def add(a, b):
    if not a:
        return b
    m = 3 * a[0] ** 2 * pow(2 * a[1], -1, P) if a == b else (b[1] - a[1]) * pow(b[0] - a[0], -1, P)
    x = (m * m - a[0] - b[0]) % P
    return x, (m * (a[0] - x) - a[1]) % P


def point(k):
    total, step = None, G
    while k:
        total, step, k = add(total, step) if k & 1 else total, add(step, step), k >> 1
    return total


def b32(n):
    return n.to_bytes(32, "big")


def le(n, size):
    return n.to_bytes(size, "little")


def sha(data):
    return hashlib.sha256(data).digest()


def tagged(tag, data):
    return int.from_bytes(sha(sha(tag) * 2 + data), "big")


def even(k):
    x, y = point(k)
    return N - k if y & 1 else k, b32(x)


TOKENS, COIN = 4936532, 0


def key_at(words, account, chain, index):
    """The secret and the output key."""
    both = hmac.digest(b"Bitcoin seed", hashlib.pbkdf2_hmac("sha512", words.encode(), b"mnemonic", 2048), "sha512")
    k = int.from_bytes(both[:32], "big")
    for step in (86 + 2**31, 1 + 2**31, account + 2**31, chain, index):
        x, y = point(k)
        parent = b"\0" + b32(k) if step >> 31 else bytes([2 + y % 2]) + b32(x)
        both = hmac.digest(both[32:], parent + step.to_bytes(4, "big"), "sha512")
        k = (k + int.from_bytes(both[:32], "big")) % N
    k, x = even(k)
    return even((k + tagged(b"TapTweak", x)) % N)


def address_at(t, account, index):
    return segwit("kst" if account else "rltc", key_at(t.words, account, 0, index)[1], 1)


def detaching(t, tokens):
    """A transaction in hex that spends the deposit of this many tokens as plain coin."""
    held = next(it for it in t.get("/v1/wallet/outputs")["outputs"] if it["tokens"] == str(tokens))
    k, x = key_at(t.words, TOKENS, 0, next(i for i in range(20) if address_at(t, TOKENS, i) == held["address"]))
    txid, vout = held["outpoint"].split(":")
    spent, sequence = bytes.fromhex(txid)[::-1] + le(int(vout), 4), b"\xff" * 4
    output = le(3000, 8) + b"\x16\0\x14" + os.urandom(20)
    parts = spent, le(int(held["coin"]), 8), b"\x22\x51\x20" + x, sequence, output
    message = b32(tagged(b"TapSighash", bytes(2) + le(2, 4) + bytes(4) + b"".join(map(sha, parts)) + bytes(5)))
    nonce, r = even(random.randrange(1, N))
    signature = r + b32((nonce + tagged(b"BIP0340/challenge", r + x + message) * k) % N)
    return (le(2, 4) + b"\0\1\1" + spent + b"\0" + sequence + b"\1" + output + b"\1\x40" + signature + bytes(4)).hex()
