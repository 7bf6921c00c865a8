"""Token payloads: section 3 of docs/spec/protocol.md."""

from dataclasses import dataclass

from ..bitcoin import MalformedError, Reader, Tx

_DEEPEST_BRANCH = 15


@dataclass
class Transfer:
    remainder: int
    amounts: dict[int, int]


@dataclass
class Recovery:
    vout: int
    input: int
    height: int
    position: int
    spender: Tx
    spender_branch: list[bytes]
    coinbase: Tx
    coinbase_branch: list[bytes]


def is_owner(script: bytes) -> bool:
    return (
        len(script) in (22, 34)
        and (script[0] == 0 or 0x51 <= script[0] <= 0x60)
        and script[1] == len(script) - 2
    )


def varint(reader: Reader, bits: int = 64) -> int:
    value = 0
    for shift in range(0, 70, 7):
        byte = reader.number(1)
        value |= (byte & 0x7F) << shift
        if byte < 0x80:
            if value >> bits or (shift and not byte):
                break
            return value
    raise MalformedError


def payload(tx: Tx) -> Transfer | Recovery | None:
    """Its well-formed payload, if that is of a kind that can move tokens."""
    carried = [data for output in tx.outputs if (data := _carried(output.script))]
    if len(carried) != 1 or len(carried[0]) < 8:
        return None
    kind, body = carried[0][3], Reader(carried[0][4:-4])
    try:
        found = _transfer(body) if kind == 1 else _recovery(body) if kind == 2 else None
    except MalformedError:
        return None
    if found is None or not body.is_done():
        return None
    named = [found.vout] if isinstance(found, Recovery) else [found.remainder, *found.amounts]
    fits = all(vout < len(tx.outputs) and is_owner(tx.outputs[vout].script) for vout in named)
    return found if fits else None


def _carried(script: bytes) -> bytes | None:
    if len(script) < 2 or script[0] != 0x6A or script[1] > 0x4E:
        return None
    width = {0x4C: 1, 0x4D: 2, 0x4E: 4}.get(script[1], 0)
    size = int.from_bytes(script[2 : 2 + width], "little") if width else script[1]
    data = script[2 + width :]
    return data if len(data) == size and data.startswith(b"KST") else None


def _transfer(body: Reader) -> Transfer:
    transfer, last = Transfer(varint(body, 32), {}), -1
    while not body.is_done():
        vout, amount = varint(body, 32), varint(body)
        if vout <= last or not amount or vout == transfer.remainder:
            raise MalformedError
        transfer.amounts[vout], last = amount, vout
    return transfer


def _recovery(body: Reader) -> Recovery:
    vout, number, height, position, depth = (varint(body, 32) for _ in range(5))
    if depth > _DEEPEST_BRANCH:
        raise MalformedError

    def branch() -> list[bytes]:
        return [body.take(32) for _ in range(depth)]

    return Recovery(vout, number, height, position, body.tx(), branch(), body.tx(), branch())
