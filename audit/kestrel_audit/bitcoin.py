"""The base chain's blocks and transactions. Hashes are bytes in hash order."""

import hashlib
from typing import NamedTuple

Outpoint = tuple[bytes, int]


class MalformedError(Exception):
    pass


class Input(NamedTuple):
    outpoint: Outpoint
    sequence: int


class Output(NamedTuple):
    value: int
    script: bytes


class Tx(NamedTuple):
    txid: bytes
    version: int
    inputs: list[Input]
    outputs: list[Output]


class RawBlock(NamedTuple):
    hash: bytes
    parent: bytes
    merkle_root: bytes
    time: int
    bits: bytes
    txs: list[Tx]


def sha256(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def sha256d(data: bytes) -> bytes:
    return sha256(sha256(data))


def shown(digest: bytes) -> str:
    return digest[::-1].hex()


def unshown(text: str) -> bytes:
    return bytes.fromhex(text)[::-1]


def little(number: int, size: int) -> bytes:
    return number.to_bytes(size, "little")


class Reader:
    def __init__(self, data: bytes) -> None:
        self.data = data
        self.at = 0

    def is_done(self) -> bool:
        return self.at == len(self.data)

    def take(self, size: int) -> bytes:
        if self.at + size > len(self.data):
            raise MalformedError
        self.at += size
        return self.data[self.at - size : self.at]

    def number(self, size: int) -> int:
        return int.from_bytes(self.take(size), "little")

    def count(self) -> int:
        """A CompactSize in its shortest form."""
        first = self.number(1)
        if first < 0xFD:
            return first
        size, least = {0xFD: (2, 0xFD), 0xFE: (4, 1 << 16), 0xFF: (8, 1 << 32)}[first]
        value = self.number(size)
        if value < least:
            raise MalformedError
        return value

    def script(self) -> bytes:
        return self.take(self.count())

    def tx(self, *, witnesses: bool = False) -> Tx:
        version = self.take(4)
        has_witnesses = witnesses and self.data[self.at] == 0
        if has_witnesses:
            self.take(2)
        start = self.at
        inputs = [self._input() for _ in range(self.count())]
        if not inputs:
            raise MalformedError
        outputs = [Output(self.number(8), self.script()) for _ in range(self.count())]
        body = self.data[start : self.at]
        if has_witnesses:
            for _ in inputs:
                for _ in range(self.count()):
                    self.script()
        txid = sha256d(version + body + self.take(4))
        return Tx(txid, int.from_bytes(version, "little"), inputs, outputs)

    def _input(self) -> Input:
        outpoint = (self.take(32), self.number(4))
        self.script()
        return Input(outpoint, self.number(4))


def parse_block(raw: bytes) -> RawBlock:
    reader = Reader(raw)
    header = reader.take(80)
    txs = [reader.tx(witnesses=True) for _ in range(reader.count())]
    time = int.from_bytes(header[68:72], "little")
    return RawBlock(sha256d(header), header[4:36], header[36:68], time, header[72:76], txs)
