#!/usr/bin/env python3
"""Prints the CPU time that a real node takes for each block of a catch-up, with all its threads.

Three nodes return one after another, with wallets, on lines of 1 Gbit/s, to a ledger of 2,000,000
entries. Each is timed from its start until the run ends, so the work that it puts off counts too.
So do the lab's line shaping and the calls of its client. It needs Linux.
"""

import argparse
import subprocess
import sys
import tempfile
import time
from pathlib import Path

NODES = 6
SCENARIO = """
run = {{ linger_s = 8, give_up_s = 600 }}
world = {{ live_outputs = 2_000_000, snapshot_age_blocks = {blocks} }}
providers.count = 3
providers.line = {{ down_mbit = 1000, up_mbit = 1000, round_trip_ms = 10 }}
homes.lines.fast.share = 1
homes.lines.fast.line = {{ down_mbit = 1000, up_mbit = 1000, round_trip_ms = 10 }}
homes.routers = {{ open = 1 }}
fleet = [
  {{ name = "laptops" }},
  {{ name = "absent", share = 0.5, start = {{ away = {{ blocks = {blocks} }} }} }},
]
step = [
  {{ at_s = 1, do = "start", nodes = "absent", over_s = 10, event = "main" }},
]
"""


def nodes_of(runner: int) -> set[int]:
    try:
        lists = Path(f"/proc/{runner}/task").glob("*/children")
        children = [int(pid) for it in lists for pid in it.read_text().split()]
        return {
            it for it in children if Path(f"/proc/{it}/cmdline").read_text().endswith("\0node\0")
        }
    except OSError:  # A thread or a process has just ended.
        return set()


def cpu_seconds(pid: int) -> float:
    """Reads the process's own CPU clock, which counts the threads that have ended too."""
    try:
        return time.clock_gettime(~pid << 3 | 2)
    except OSError:
        return 0


def measure(command: list[str]) -> list[float]:
    """The CPU seconds of each node, in the order of their starts."""
    seconds: dict[int, float] = {}
    with subprocess.Popen(command, stdout=sys.stderr) as runner:
        while runner.poll() is None:
            for pid in nodes_of(runner.pid):
                seconds[pid] = max(seconds.get(pid, 0), cpu_seconds(pid))
            time.sleep(0.1)
    if runner.returncode or len(seconds) < NODES:
        sys.exit("the run failed")
    return list(seconds.values())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `lab run`.")
    parser.add_argument("program")
    parser.add_argument("--blocks", type=int, default=3600)
    args, others = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as out:
        scenario = Path(out, "catch-up-cpu.toml")
        scenario.write_text(SCENARIO.format(blocks=args.blocks))
        run = [args.program, "lab", "run", str(scenario), "--out", out, "--nodes", str(NODES)]
        absent = sorted(measure(run + others)[-NODES // 2 :])
    least, median, most = (1000 * it / args.blocks for it in absent)
    print(f"{median:.2f} ms of CPU a block ({least:.2f} to {most:.2f})")


if __name__ == "__main__":
    main()
