#!/usr/bin/env python3
"""Counts the round trips, messages and processor time of the close's short queries and of its writer, each alone.

The hosts are network namespaces, with TLS. They hold few rows, so what is measured is the fixed cost. Round trips are
counted by how much longer a statement takes when the hosts are far apart, which holds on a busy machine too. Messages and
processor time are given less those of an idle cluster. It must run as root, and builds nothing.
"""

import argparse
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))

import psycopg
import harness.benchmark  # noqa: F401
from harness.cluster import BINARY
from harness.distant import DistantMachines
from harness.machines import await_health, shell
from harness.processes import processor_seconds
from workloads import closebench

PRIVATE_NAMESPACES = "unshare --net --mount --pid --fork --mount-proc --kill-child".split()
FAR_SECONDS = 0.1
FAR_REPEATS = 3
IDLE_SECONDS = 3


def timed(work: Callable[[], object]) -> float:
    began = time.monotonic()
    work()
    return time.monotonic() - began


def lone_works(dsn: str, workload: Path, rows: int) -> dict[str, Callable[[], object]]:
    """Each short query of a loaded workload, with new parameters each time, and the writer's transaction."""
    connection = psycopg.connect(dsn, autocommit=True, prepare_threshold=None)
    dice = random.Random(1)

    def ask(query: closebench.Query) -> object:
        return connection.execute(query.draw(dice, rows)).fetchall()

    queries = map(closebench.Query.read, sorted((workload / "queries").glob("*.sql")))
    works: dict[str, Callable[[], object]] = {query.name: partial(ask, query) for query in queries if query.kind == "short"}
    books = closebench.Books(connection, argparse.Namespace(workload=workload, rows=rows, seed=1, draw=1, single_node=False))
    return works | {"writer": partial(books.post, connection)}


class Measured:
    """A loaded cluster of one size."""

    def __init__(self, args: argparse.Namespace, hosts: int, folder: Path) -> None:
        self.args = args
        names = [f"h{number}" for number in range(hosts)]
        self.machines = DistantMachines(args.ledgerline, folder, names)
        shell("ip link set lo up")
        self.machines.build_network()
        self.machines.configure(self.machines.configuration(names, args.segments_per_host))
        for name in names:
            self.machines.start_host(name)
        self.machines.found()
        status = await_health(args.ledgerline, self.machines.disk(names[0]))
        self.dsn = status["dsn"].replace("@", f":{self.machines.password}@")
        self.pids = [process["pid"] for process in status["processes"]]
        self.leader = next(process for process in status["processes"] if process["role"] == "coordinator")
        self.rows = hosts * args.rows_per_host
        load = [sys.executable, closebench.__file__, "--dsn", self.dsn, "--workload", args.workload, "--rows", str(self.rows), "--via", "sql", "load"]
        subprocess.run(load, check=True)

    def counters(self) -> list[float]:
        sent = {name: self.machines.messages_sent(name) for name in self.machines.numbers}
        return [sum(sent.values()), sent[self.leader["host"]], processor_seconds(self.pids) * 1e3, processor_seconds([self.leader["pid"]]) * 1e3]

    def spend(self, work: Callable[[], object], repeats: int, round_trip: float) -> tuple[list[float], list[float]]:
        """Returns how long each repeat took, and what the counters rose by."""
        self.machines.round_trip_seconds.value = round_trip
        before = self.counters()
        waits = [timed(work) for _ in range(repeats)]
        return waits, [after - count for after, count in zip(self.counters(), before)]

    def report(self) -> None:
        near = self.args.round_trip / 1e3
        hosts = len(self.machines.numbers)
        works = lone_works(self.dsn, self.args.workload, self.rows)
        for work in works.values():
            self.spend(work, self.args.repeats, 0)
        time.sleep(IDLE_SECONDS)
        idling = [count / IDLE_SECONDS for count in self.spend(partial(time.sleep, IDLE_SECONDS), 1, near)[1]]

        def columns(counts: list[float]) -> str:
            messages, leaders_messages, used, leader_used = counts
            return f"{messages / hosts:16.1f}{leaders_messages:10.0f}{used / hosts:16.2f}{leader_used:10.2f}"

        print(f"{f'{hosts} hosts':22}{'ms':>8}{'round trips':>13}{'messages a host':>16}{'leader':>10}{'cpu ms a host':>16}{'leader':>10}")
        print(f"{'an idle second':43}{columns(idling)}")
        for name, work in works.items():
            waits, counts = self.spend(work, self.args.repeats, near)
            each = [(count - idle * sum(waits)) / len(waits) for count, idle in zip(counts, idling)]
            wait = statistics.median(waits)
            far_wait = statistics.median(self.spend(work, FAR_REPEATS, FAR_SECONDS)[0])
            print(f"{name:22}{wait * 1e3:8.1f}{(far_wait - wait) / (FAR_SECONDS - near):13.1f}{columns(each)}", flush=True)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--ledgerline", default=BINARY, type=os.path.abspath, help="the program")
    parser.add_argument("--hosts", default="6,48")
    parser.add_argument("--segments-per-host", type=int, default=4)
    parser.add_argument("--round-trip", type=float, default=3, help="between hosts, in milliseconds")
    parser.add_argument("--workload", type=Path, default=Path(closebench.__file__).parent / "kestrel")
    parser.add_argument("--rows-per-host", type=int, default=100_000)
    parser.add_argument("--repeats", type=int, default=30)
    parser.add_argument("--inside", nargs=2, help=argparse.SUPPRESS)
    return parser.parse_args()


def main() -> None:
    args = parse_options()
    if args.inside:
        Measured(args, int(args.inside[0]), Path(args.inside[1])).report()
        # The hosts and the cables end with the namespace's first process.
        os._exit(0)
    for hosts in args.hosts.split(","):
        with tempfile.TemporaryDirectory(prefix="ledgerline-") as folder:
            subprocess.run([*PRIVATE_NAMESPACES, sys.executable, *sys.argv, "--inside", hosts, folder], check=True)


if __name__ == "__main__":
    main()
