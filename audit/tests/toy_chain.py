"""Blocks with true links and token payloads, but no work, signatures or Merkle roots."""

from collections.abc import Mapping, Sequence
from itertools import count

from kestrel_audit.bitcoin import little, sha256d, shown, unshown
from kestrel_audit.record import Block, Json

MARK = 0x4B


def _varint(number: int) -> bytes:
    return (
        bytes([number]) if number < 0x80 else bytes([number & 0x7F | 0x80]) + _varint(number >> 7)
    )


def transaction(inputs: Sequence[tuple[str, int]], outputs: Sequence[tuple[bytes, int]]) -> bytes:
    raw = little(2, 4) + bytes([len(inputs)])
    raw += b"".join(unshown(txid) + little(vout, 4) + bytes(5) for txid, vout in inputs)
    raw += bytes([len(outputs)])
    raw += b"".join(little(value, 8) + bytes([len(script)]) + script for script, value in outputs)
    return raw + bytes(4)


class ToyChain:
    def __init__(self) -> None:
        self.blocks: list[Block] = []
        # How replies name each block, by the time at which it came.
        self.ids: dict[int, Json] = {}

    def mine(self, at: int, *txs: bytes, parent: int | None = None, valid: bool = True) -> None:
        before = self.ids.get(
            at - 1 if parent is None else parent, {"hash": "00" * 32, "height": -1}
        )
        header = bytes(4) + unshown(before["hash"]) + bytes(40) + little(at, 4)
        coinbase = transaction([("00" * 32, 0xFFFFFFFF)], [(b"", at)])
        raw = header + bytes([len(txs) + 1]) + coinbase + b"".join(txs)
        self.blocks.append(Block(at, raw.hex(), valid))
        self.ids[at] = {"hash": shown(sha256d(header)), "height": before["height"] + 1}

    def transfer(
        self, at: int, inputs: Sequence[tuple[str, int]], tokens: int, outputs: Mapping[bytes, int]
    ) -> str:
        """Mines a transfer of `tokens` to output 0 and the rest to output 1, and gives its txid."""
        for nonce in count():
            data = b"KST\x01\x01\x00" + _varint(tokens) + little(nonce, 4)
            raw = transaction(inputs, [*outputs.items(), (bytes([0x6A, len(data)]) + data, 0)])
            if sha256d(raw)[0] == MARK:
                break
        self.mine(at, raw)
        return shown(sha256d(raw))
