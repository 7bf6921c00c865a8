"""Other software that spends a token output as plain coin, and so detaches its tokens."""

from itertools import islice

from coincurve import PrivateKey

from ..bitcoin import little, sha256, unshown
from ..keys import TOKEN_RECEIVING, output_keys, output_script, tagged_hash

_MOST_KEYS = 2000


def receiving_key(words: str, script: bytes) -> PrivateKey:
    keys = islice(output_keys(words, TOKEN_RECEIVING), _MOST_KEYS)
    return next(key for key in keys if output_script(key) == script)


def burn(key: PrivateKey, txid: str, value: int) -> str:
    """A signed transaction, in hex, that spends output 0 of `txid` wholly on its fee (BIP341)."""
    script = output_script(key)
    version, lock_time, sequence = little(2, 4), little(0, 4), little(0xFFFFFFFD, 4)
    outpoint = unshown(txid) + little(0, 4)
    output = little(0, 8) + b"\x16\x6a\x14" + bytes(20)
    covered = (outpoint, little(value, 8), bytes([len(script)]) + script, sequence, output)
    message = b"\0\0" + version + lock_time + b"".join(map(sha256, covered)) + b"\0" + little(0, 4)
    witness = b"\x01\x40" + key.sign_schnorr(tagged_hash("TapSighash", message))
    body = b"\x01" + outpoint + b"\0" + sequence + b"\x01" + output
    return (version + b"\0\x01" + body + witness + lock_time).hex()
