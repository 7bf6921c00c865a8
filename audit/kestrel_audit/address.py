"""Segwit addresses (BIP173 and BIP350)."""

from functools import cache

_DIGITS = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"
_GENERATOR = (0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3)
_BECH32M = 0x2BC830A3


def taproot_address(prefix: str, program: bytes) -> str:
    """The version 1 address of a 32-byte program."""
    digits = [1, *map(_DIGITS.index, letters_of(program))]
    expanded = [ord(c) >> 5 for c in prefix] + [0] + [ord(c) & 31 for c in prefix]
    check = 1
    for digit in expanded + digits + [0] * 6:
        top, check = check >> 25, (check & 0x1FFFFFF) << 5 ^ digit
        for bit, term in enumerate(_GENERATOR):
            check ^= term * (top >> bit & 1)
    digits += [(check ^ _BECH32M) >> shift & 31 for shift in range(25, -1, -5)]
    return prefix + "1" + "".join(_DIGITS[digit] for digit in digits)


@cache
def script_of(address: str) -> bytes:
    """The output script of an address, whose checksum is not looked at."""
    letters = address.rpartition("1")[2]
    version, program = _DIGITS.index(letters[0]), bytes_of(letters[1:])
    return bytes([version and 0x50 + version, len(program)]) + program


def letters_of(data: bytes) -> str:
    """The Bech32 letters of some bytes, with no checksum."""
    spare = -8 * len(data) % 5
    padded, shifts = int.from_bytes(data) << spare, range(8 * len(data) + spare - 5, -1, -5)
    return "".join(_DIGITS[padded >> shift & 31] for shift in shifts)


def bytes_of(letters: str) -> bytes:
    """What Bech32 letters hold before their checksum."""
    digits, value = letters[:-6], 0
    for digit in digits:
        value = value << 5 | _DIGITS.index(digit)
    size, spare = divmod(5 * len(digits), 8)
    return (value >> spare).to_bytes(size)
