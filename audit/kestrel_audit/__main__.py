"""The command line."""

import argparse
import asyncio
import gc
import sys
from pathlib import Path

from . import record
from .judge.verdict import report
from .play.fleet import LEAST_NODES
from .play.script import RECORD_FILE, play, remove_folders


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        "audit/run", description="Checks Kestrel's promises from outside."
    )
    commands = parser.add_subparsers(dest="command", required=True)
    player = commands.add_parser("play", help="run a network under faults, and write a record")
    player.add_argument("binary", type=Path, help="a release build of kestrel")
    player.add_argument("out", type=Path, help="a new folder for the record and the logs")
    player.add_argument("--seed", type=int, required=True)
    player.add_argument("--nodes", type=int, default=60, help="lite nodes (default: 60)")
    player.add_argument(
        "--port", type=int, default=9000, help="the first of 2 * NODES + 21 ports (default: 9000)"
    )
    player.add_argument(
        "--upgrade-from", type=Path, metavar="BINARY", help="start on this older build"
    )
    player.add_argument("--keep", action="store_true", help="keep the data folders")
    judge = commands.add_parser("judge", help="check a record, and exit 0 only if all is well")
    judge.add_argument("out", type=Path, help="the folder that `play` wrote")
    judge.add_argument(
        "--examples", type=int, default=3, help="violations to show for a rule (default: 3)"
    )
    return parser


def main() -> int:
    parser = _parser()
    args = parser.parse_args()
    out = args.out.resolve()
    if args.command == "judge":
        # Millions of replies, and none of them garbage.
        gc.disable()
        return 0 if report(record.read(out / RECORD_FILE), args.examples) else 1
    if args.nodes < LEAST_NODES:
        parser.error(f"a run needs {LEAST_NODES} nodes")
    if out.exists():
        parser.error(f"{out} exists already")
    first = args.upgrade_from or args.binary
    asyncio.run(play(args.binary.resolve(), first.resolve(), out, args.seed, args.nodes, args.port))
    if not args.keep:
        remove_folders(out)
    return 0


sys.exit(main())
