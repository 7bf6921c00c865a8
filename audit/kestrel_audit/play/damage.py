"""Harm to a host's files."""

import random
import shutil
from pathlib import Path

from .host import Host

_LEDGER = ("*.table", "release-*", "bundles-*", "undo-*", "abandoned-*", "run1-*", "confirmed-*")
_FLIPS = 8


def _files(folder: Path, *patterns: str) -> list[Path]:
    return sorted(path for pattern in patterns for path in folder.glob(pattern))


def _spoil(path: Path, dice: random.Random) -> str:
    """Replaces the file and never writes into it, since the release is shared by hard links."""
    data = bytearray(path.read_bytes())
    path.unlink()
    how = dice.choice(["flip", "truncate", "delete"]) if data else "delete"
    if how == "flip":
        for _ in range(_FLIPS):
            data[dice.randrange(len(data))] ^= 1 << dice.randrange(8)
        path.write_bytes(data)
    elif how == "truncate":
        path.write_bytes(data[: dice.randrange(len(data))])
    return f"{how} {path.name}"


def old_folder(host: Host) -> Path:
    return host.folder.with_suffix(".old")


def keep_old_folder(host: Host) -> None:
    """Copies a stopped host's folder, as its owner's backup program would."""
    shutil.rmtree(old_folder(host), ignore_errors=True)
    shutil.copytree(host.folder, old_folder(host), ignore=shutil.ignore_patterns("*.scratch"))


def wipe_ledger(host: Host) -> None:
    host.note("wipe")
    for path in _files(host.folder, *_LEDGER):
        path.unlink()


def spoil_ledger(host: Host, dice: random.Random) -> None:
    files = _files(host.folder, *_LEDGER)
    chosen = dice.sample(files, min(len(files), dice.choice([1, 1, 2, len(files)])))
    host.note("damage", [_spoil(path, dice) for path in chosen])


def put_back_old_ledger(host: Host, dice: random.Random) -> None:
    """The old files replace the present ones, or are mixed in with them."""
    if dice.random() < 0.5:
        wipe_ledger(host)
    host.note("damage", ["old files"])
    for path in _files(old_folder(host), *_LEDGER):
        (host.folder / path.name).unlink(missing_ok=True)
        shutil.copy(path, host.folder)


def spoil_wallet_copy(host: Host, dice: random.Random) -> None:
    if files := _files(host.folder, dice.choice(["wallet*.journal", "wallet*.mirror"])):
        host.note("damage_wallet", [_spoil(path, dice) for path in files])


def spoil_open_table(host: Host, dice: random.Random) -> None:
    """Writes into a table that a running node has mapped, or cuts it short."""
    if not (tables := _files(host.folder, "*.table")):
        return
    path = dice.choice(tables)
    host.note("damage", [f"while open, {path.name}"])
    try:
        with path.open("r+b") as file:
            size = file.seek(0, 2)
            # A hooked process that executes itself anew would wait for its launch order.
            if not host.hooked and dice.random() < 0.3:
                file.truncate(size // 2)
                return
            for _ in range(_FLIPS):
                file.seek(dice.randrange(size + 1))
                file.write(dice.randbytes(1))
    except FileNotFoundError:
        pass  # The node has just merged it away.
