"""The command line."""

import argparse
import gc
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from . import record
from .judge.verdict import Findings, examine, report
from .play.acts import RUNS
from .play.script import Job, play

_JOBS = 3


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        "audit/run", description="Checks Kestrel's promises from outside."
    )
    commands = parser.add_subparsers(dest="command", required=True)
    player = commands.add_parser(
        "play",
        help="run networks under faults, and write a record of each",
        formatter_class=argparse.RawDescriptionHelpFormatter,
        epilog="runs and their acts:\n"
        + "\n".join(f"  {run.name}: {' '.join(run.act_names)}" for run in RUNS),
    )
    player.add_argument("binary", type=Path, help="a release build of kestrel")
    player.add_argument("out", type=Path, help="a new folder for the records and the logs")
    player.add_argument("--seed", type=int, required=True)
    player.add_argument(
        "--only",
        nargs="+",
        metavar="NAME",
        choices=[name for run in RUNS for name in (run.name, *run.act_names)],
        help="play only these runs or acts",
    )
    player.add_argument("--jobs", type=int, default=_JOBS, help="runs at a time (default: 3)")
    ports = sum(run.setting.ports for run in RUNS)
    player.add_argument(
        "--port", type=int, default=2000, help=f"the first of {ports} ports (default: 2000)"
    )
    player.add_argument(
        "--upgrade-from", type=Path, metavar="BINARY", help="start on this older build"
    )
    player.add_argument("--keep", action="store_true", help="keep the data folders")
    judge = commands.add_parser("judge", help="check records, and exit 0 only if all is well")
    judge.add_argument("out", type=Path, nargs="+", help="what `play` wrote, or one run's folder")
    judge.add_argument(
        "--partial", action="store_true", help="accept rules that the records leave untested"
    )
    judge.add_argument(
        "--examples", type=int, default=3, help="violations to show for a rule (default: 3)"
    )
    return parser


def _play(args: argparse.Namespace) -> int:
    binary, first = args.binary.resolve(), (args.upgrade_from or args.binary).resolve()
    jobs, port = [], args.port
    for whole in RUNS:
        run = whole.only(args.only) if args.only else whole
        if run.act_names:
            out = args.out.resolve() / run.name
            jobs.append(Job(run, binary, first, out, args.seed, port, args.keep))
        port += run.setting.ports
    # One process can't keep up with the clients of several networks.
    with ProcessPoolExecutor(args.jobs) as pool:
        results = {job.run.name: pool.submit(play, job) for job in jobs}
    for result in results.values():
        result.result()
    return 0


def _examine(file: Path, examples: int) -> Findings:
    # A record is millions of objects, and none of them is garbage until it has been judged.
    gc.collect()
    gc.disable()
    return examine(file.parent.name, record.read(file), examples)


def main() -> int:
    parser = _parser()
    args = parser.parse_args()
    if args.command == "play":
        if args.out.exists():
            parser.error(f"{args.out} exists already")
        return _play(args)
    files = [f for out in args.out for f in (*out.glob(record.FILE), *out.glob(f"*/{record.FILE}"))]
    if not files:
        parser.error("there is no record to judge")
    with ProcessPoolExecutor(_JOBS) as pool:
        findings = list(pool.map(partial(_examine, examples=args.examples), sorted(files)))
    return 0 if report(findings, is_partial=args.partial) else 1


sys.exit(main())
