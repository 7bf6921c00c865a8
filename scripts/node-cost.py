#!/usr/bin/env python3
"""Prints what one real node costs in the home world: CPU, wake-ups, packets, bytes and memory.

`--play blocks` has an idle half minute, blocks, a reorganisation and starts. `offers` has a book
of 10,000. `quotes` has 20 makers, who are left out of the means, and no swap, so the lab fails it.
Figures are means over the nodes of each role. An event is net of the idle rate, and a start is not.
CPU and wake-ups include the lab's line shaping and its client's calls. Bytes include IP headers.

Several programs take turns. A run takes three minutes in a network namespace of its own, whose
loopback is read to count packets. That needs Linux and root.
"""

import argparse
import json
import os
import socket
import struct
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from statistics import mean
from typing import NamedTuple


class Window(NamedTuple):
    name: str
    first_s: int
    last_s: int
    events: float
    is_net: bool = False


@dataclass(frozen=True)
class Play:
    scenario: str
    # The first is the idle one.
    windows: list[Window]
    traders: int = 0


# A block restarts the 10 s heartbeat. Gaps of 15 s displace half of one, as random gaps do.
PLAYS = {
    "blocks": Play(
        """
step = [
  { at_s = 2, do = "mine", repeat = 2, every_s = 10 },
  { at_s = 58, do = "mine", repeat = 4, every_s = 15, event = "mean" },
  { at_s = 118, do = "reorg", depth = 6, blocks = 7, event = "reorg" },
  { at_s = 133, do = "mine", size = "full", event = "full" },
  { at_s = 148, do = "start", nodes = "late", over_s = 2, event = "start" },
]
run.linger_s = 20
world = { live_outputs = 200_000, snapshot_age_blocks = 20 }
fleet = [{ name = "laptops" }, { name = "late", share = 0.1, start = "release" }]
homes = {}
""",
        [
            Window("idle minute", 27, 57, 0.5),
            Window("mean block", 57, 117, 4, is_net=True),
            Window("reorganisation", 117, 132, 1, is_net=True),
            Window("full block", 132, 147, 1, is_net=True),
            Window("start", 147, 162, 1),
        ],
    ),
    "offers": Play(
        """
step = [
  { at_s = 2, do = "mine", repeat = 2, every_s = 10 },
  { at_s = 88, do = "mine", repeat = 2, every_s = 15, event = "mean" },
  { at_s = 118, do = "start", nodes = "late", over_s = 2, event = "start" },
]
run.linger_s = 20
world = { live_outputs = 200_000, snapshot_age_blocks = 20, offers = 10_000 }
fleet = [{ name = "laptops" }, { name = "late", share = 0.1, start = "release" }]
homes = {}
""",
        [
            Window("idle minute", 57, 87, 0.5),
            Window("mean block", 87, 117, 2, is_net=True),
            Window("start", 117, 132, 1),
        ],
    ),
    "quotes": Play(
        """
step = [
{ at_s = 2, do = "mine", repeat = 2, every_s = 10 },
{ at_s = 58, do = "trade", how = "quote", nodes = "traders", over_s = 2, repeat = 15, every_s = 2 },
{ at_s = 94, do = "mine", repeat = 2, every_s = 15, event = "mean" },
]
run.linger_s = 20
world = { live_outputs = 200_000, snapshot_age_blocks = 110, traders = 20 }
homes = {}
""",
        [
            Window("idle minute", 27, 57, 0.5),
            Window("10 quotes/s, minute", 57, 93, 0.5, is_net=True),
            Window("mean block", 93, 123, 2, is_net=True),
        ],
        traders=20,
    ),
}
COLUMNS = ["CPU ms", "wake-ups", "packets in", "packets out", "KB in", "KB out"]
WARM_UP_S, DATAGRAM_BYTES, TCP, UDP = 3, 1232, 6, 17
SO_RCVBUFFORCE, SOL_PACKET, PACKET_STATISTICS = 33, 263, 6

# Each node's totals so far, in the order of COLUMNS.
Sample = dict[int, list[float]]


class State(NamedTuple):
    role: str
    threads: int
    private_kib: int


def status_of(path: str) -> dict[str, list[str]]:
    lines = (line.partition(":") for line in Path(path, "status").read_text().splitlines())
    return {key: value.split() for key, _, value in lines}


def socket_name(protocol: int, near: int, far: int) -> tuple[int, int, int]:
    """TCP connections of several processes can share a port."""
    return protocol, near, far if protocol == TCP else 0


class Meter:
    def __init__(self, runner: int) -> None:
        self.runner = runner
        self.nodes: set[int] = set()
        self.owners: dict[tuple[int, int, int], int] = {}
        self.api_ports: dict[int, int] = {}
        self.wakes: dict[int, dict[str, int]] = defaultdict(dict)
        self.flows: dict[tuple[int, int, int], list[int]] = defaultdict(lambda: [0, 0])
        self.tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self.tap.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 29)
        self.tap.bind(("lo", 0x0800))

    def read_packets(self) -> None:
        while True:
            try:
                length, protocol, source, target = struct.unpack("!2xH5xB10xHH", self.tap.recv(24))
            except BlockingIOError:
                return
            # Loopback carries a batch of datagrams as one packet.
            count = max(1, -(-(length - 28) // DATAGRAM_BYTES)) if protocol == UDP else 1
            flow = self.flows[protocol, source, target]
            flow[0] += count
            flow[1] += length + 28 * (count - 1)

    def missed_packets(self) -> int:
        return int(struct.unpack("II", self.tap.getsockopt(SOL_PACKET, PACKET_STATISTICS, 8))[1])

    def find_nodes(self) -> None:
        for children in Path(f"/proc/{self.runner}/task").glob("*/children"):
            try:
                for pid in children.read_text().split():
                    if Path(f"/proc/{pid}/cmdline").read_text().endswith("\0node\0"):
                        self.nodes.add(int(pid))
            except OSError:  # A thread has just ended.
                continue
        ports = {
            f"socket:[{row[9]}]": (protocol, int(row[1][-4:], 16), int(row[2][-4:], 16))
            for name, protocol in [("udp", UDP), ("udp6", UDP), ("tcp", TCP), ("tcp6", TCP)]
            for row in map(str.split, Path("/proc/net", name).read_text().splitlines()[1:])
        }
        for node in [self.runner, *self.nodes]:
            for descriptor in Path(f"/proc/{node}/fd").iterdir():
                try:
                    protocol, near, far = ports[str(descriptor.readlink())]
                except (KeyError, OSError):
                    continue
                self.owners[socket_name(protocol, near, far)] = node
                if self.owners.get(socket_name(protocol, far, near)) == self.runner:
                    self.api_ports[node] = near

    def sample(self) -> Sample:
        totals: Sample = {}
        for pid in self.nodes:
            for task in os.scandir(f"/proc/{pid}/task"):
                try:
                    switches = status_of(task.path)["voluntary_ctxt_switches"]
                except OSError:
                    continue
                self.wakes[pid][task.name] = int(switches[0])
            cpu_ms = time.clock_gettime(~pid << 3 | 2) * 1e3
            totals[pid] = [cpu_ms, sum(self.wakes[pid].values()), 0, 0, 0, 0]
        for (protocol, source, target), (packets, size) in self.flows.items():
            for near, far, column in [(target, source, 2), (source, target, 3)]:
                pid = self.owners.get(socket_name(protocol, near, far), 0)
                if pid in totals and (protocol, near) != (TCP, self.api_ports.get(pid)):
                    totals[pid][column] += packets
                    totals[pid][column + 2] += size / 1e3
        return totals

    def state(self, pid: int) -> State:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        status = json.load(opener.open(f"http://127.0.0.1:{self.api_ports[pid]}/v1/status"))
        relay = "relay" if status["reach"] == "punched" else "dialable relay"
        own = status_of(f"/proc/{pid}")
        role = relay if status["relaying"] else "leaf"
        return State(role, int(own["Threads"][0]), int(own["RssAnon"][0]))


def measure(program: str, args: argparse.Namespace, out: Path) -> None:
    play = PLAYS[args.play]
    (out / "cost.toml").write_text(play.scenario)
    command = [program, "lab", "run", str(out / "cost.toml"), "--out", str(out), "--proofs", "off"]
    command += [
        "--nodes",
        args.nodes,
        "--seed",
        args.seed,
        "--worlds",
        args.worlds or f"{out}/worlds",
    ]
    with subprocess.Popen(command, stderr=subprocess.PIPE, bufsize=0) as runner:
        try:
            assert runner.stderr
            log = b""
            while b"are synced" not in log:
                log += runner.stderr.readline() or sys.exit(log.decode())
            zero, meter, samples = time.monotonic() + WARM_UP_S, Meter(runner.pid), []
            os.set_blocking(runner.stderr.fileno(), False)
            for second in range(play.windows[-1].last_s + 1):
                while time.monotonic() < zero + second:
                    log += runner.stderr.read() or b""
                    meter.read_packets()
                    time.sleep(0.05)
                if runner.poll() is not None:
                    sys.exit(log.decode())
                meter.find_nodes()
                samples.append(meter.sample())
            states = {pid: meter.state(pid) for pid in samples[-1]}
            missed = meter.missed_packets()
            os.set_blocking(runner.stderr.fileno(), True)
            runner.communicate()
        finally:
            runner.kill()
    print(f"{program}: exit code {runner.returncode}, {missed} packets not counted")
    (out / "samples.json").write_text(
        json.dumps({"zero": zero, "samples": samples, "states": states})
    )
    # The traders are the first nodes, and have the lowest ports.
    for trader in sorted(samples[0], key=lambda pid: meter.api_ports[pid])[: play.traders]:
        del states[trader]
    for role in ["leaf", "relay", "dialable relay", "any node"]:
        report(
            role, play, samples, {k: v for k, v in states.items() if role in (v.role, "any node")}
        )


def report(role: str, play: Play, samples: list[Sample], states: dict[int, State]) -> None:
    early = [pid for pid in states if pid in samples[0]]
    late = [pid for pid in states if pid not in samples[0]]
    if not early:
        return
    print(f"{f'{role} ({len(early)})':22}" + "".join(f"{it:>13}" for it in COLUMNS))
    idle_minute: list[float] = []
    for name, first, last, events, is_net in play.windows:
        pids, zeros = late if name == "start" else early, [0.0] * len(COLUMNS)
        if not pids:
            continue
        row = [
            mean(samples[last][pid][at] - samples[first].get(pid, zeros)[at] for pid in pids)
            for at in range(len(COLUMNS))
        ]
        idle = idle_minute if is_net else zeros
        row = [
            (it - rate * (last - first) / 60) / events for it, rate in zip(row, idle, strict=True)
        ]
        idle_minute = idle_minute or row
        print(f"  {name:20}" + "".join(f"{it:13.1f}" for it in row))
    threads = mean(states[pid].threads for pid in early)
    private = mean(states[pid].private_kib for pid in early)
    print(f"  at the end: {threads:.1f} threads, {private:.0f} KiB of private memory", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--play", choices=PLAYS, default="blocks")
    parser.add_argument("--nodes", default="100")
    parser.add_argument("--seed", default="1")
    parser.add_argument("--repeat", type=int, default=1, help="runs of each program")
    parser.add_argument("--worlds", help="where prepared worlds are kept")
    parser.add_argument("--out", type=Path, help="where the last run's files stay")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    parser.add_argument("programs", nargs="+", help="release builds with the lab")
    args = parser.parse_args()
    if not args.inside:
        os.execvp("unshare", ["unshare", "-n", sys.executable, __file__, "--inside", *sys.argv[1:]])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    for program in args.programs * args.repeat:
        with tempfile.TemporaryDirectory() as scratch:
            out = args.out or Path(scratch)
            out.mkdir(parents=True, exist_ok=True)
            measure(program, args, out)


if __name__ == "__main__":
    main()
