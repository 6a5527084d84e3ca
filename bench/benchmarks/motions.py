#!/usr/bin/env python3
"""Counts what statements cost in processor time, bytes and packets, on hosts that are network namespaces and use TLS.

It runs those of motions.sql and the queries of `kestrel`, each alone, and prints the medians of several runs after a first.
It needs root. A folder that is given is kept, so two builds can take turns on the same data.
"""

import argparse
import hashlib
import os
import random
import re
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))

import psycopg
import harness.benchmark  # noqa: F401
from harness.cluster import RELEASE_BUILD
from harness.distant import DistantMachines
from harness.machines import Machines, await_health, shell
from harness.processes import paused, peak_bytes, processor_seconds
from workloads import closebench

from benchmarks.round_trips import PRIVATE_NAMESPACES

KESTREL = Path(closebench.__file__).with_name("kestrel")
COLUMNS = ["seconds", "processor", "kernel", "MB across", "packets", "MB within", "packets", "switches"]
PAUSE_SECONDS = 0.2


def start(args: argparse.Namespace) -> tuple[Machines, str, list[dict]]:
    """Returns the machines, the DSN and the processes of a loaded cluster."""
    names = [f"h{number}" for number in range(args.hosts)]
    machines = (DistantMachines if args.round_trip else Machines)(args.ledgerline, args.dir, names)
    shell("ip link set lo up")
    machines.build_network()
    is_new = not machines.file.exists()
    if is_new:
        machines.configure(machines.configuration(names, args.segments_per_host))
    for name in names:
        machines.start_host(name)
    if is_new:
        machines.found()
    status = await_health(args.ledgerline, machines.disk(names[0]))
    dsn = status["dsn"].replace("@", f":{(args.dir / 'secrets/password').read_text().strip()}@")
    if is_new:
        load = ["--dsn", dsn, "--workload", str(KESTREL), "--rows", str(args.rows), "--via", "sql", "load"]
        subprocess.run([sys.executable, closebench.__file__, *load], check=True)
    if isinstance(machines, DistantMachines):
        machines.round_trip_seconds.value = args.round_trip / 1e3
    return machines, dsn, status["processes"]


def counters(machines: Machines, pids: list[int]) -> list[float]:
    """The running totals of COLUMNS."""
    kernel = sum(int(Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()[12]) for pid in pids)
    threads = (status for pid in pids for status in Path(f"/proc/{pid}/task").glob("*/schedstat"))
    switches = sum(int(schedule_of(thread).split()[2]) for thread in threads)
    sent = {"eth0": [0.0, 0.0], "lo": [0.0, 0.0]}
    for machine in machines.machines.values():
        for device, *counts in (line.replace(":", " ").split() for line in Path(f"/proc/{machine.pid}/net/dev").read_text().splitlines()[2:]):
            if device in sent:
                sent[device] = [sent[device][0] + int(counts[8]) / 1e6, sent[device][1] + int(counts[9])]
    return [processor_seconds(pids), kernel / os.sysconf("SC_CLK_TCK"), *sent["eth0"], *sent["lo"], switches]


def schedule_of(path: Path) -> str:
    """A thread may have ended since it was listed."""
    try:
        return path.read_text()
    except OSError:
        return "0 0 0"


def pause_hosts_in_turn(processes: list[dict]) -> None:
    """At any moment one host's primaries stand still, as they would for a slow flush."""
    hosts = sorted({process["host"] for process in processes})
    choices = random.Random(1)
    while True:
        host = choices.choice(hosts)
        with paused(*(process["pid"] for process in processes if process["host"] == host and process["role"] == "primary")):
            time.sleep(PAUSE_SECONDS)


def statements(rows: int) -> dict[str, str]:
    parts = re.split(r"^-- name: (\w+)\n", Path(__file__).with_suffix(".sql").read_text(), flags=re.MULTILINE)
    queries = map(closebench.Query.read, sorted((KESTREL / "queries").glob("*.sql")))
    return dict(zip(parts[1::2], parts[2::2])) | {query.name: query.draw(random.Random(1), rows) for query in queries}


def measure(args: argparse.Namespace) -> None:
    machines, dsn, processes = start(args)
    pids = [process["pid"] for process in processes]
    if args.pauses:
        threading.Thread(target=pause_hosts_in_turn, args=[processes], daemon=True).start()
    print(f"{'':22}", *(f"{column:>10}" for column in COLUMNS), "answer")
    for settings in args.settings or [""]:
        print(settings)
        with psycopg.connect(dsn, autocommit=True, prepare_threshold=None) as connection:
            connection.execute(settings.encode())
            for name, sql in statements(args.rows).items():
                if not re.search(args.only, name):
                    continue
                runs = []
                for _ in range(1 + args.runs):
                    before, began = counters(machines, pids), time.monotonic()
                    cursor = connection.execute(sql.encode())
                    runs.append([time.monotonic() - began, *(now - then for now, then in zip(counters(machines, pids), before))])
                answer = hashlib.sha256(repr(cursor.fetchall() if cursor.description else None).encode()).hexdigest()[:8]
                medians = [statistics.median(column) for column in zip(*runs[1:])]
                print(f"{name:22}", *(f"{value:10.{2 if value < 100 else 0}f}" for value in medians), answer, flush=True)
                if args.explain:
                    print(*(line for (line,) in connection.execute(f"EXPLAIN ANALYZE {sql}".encode())), sep="\n")
    peak = max(peak_bytes(process["pid"]) or 0 for process in processes if process["role"] in ("primary", "mirror"))
    print(f"the largest segment peaked at {peak >> 20} MiB", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", default="", help="a pattern for the names of the statements")
    parser.add_argument("--ledgerline", default=RELEASE_BUILD)
    parser.add_argument("--dir", type=Path)
    parser.add_argument("--hosts", type=int, default=12)
    parser.add_argument("--segments-per-host", type=int, default=4)
    parser.add_argument("--rows", type=int, default=60_000_000)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--round-trip", type=float, default=0, help="in milliseconds")
    parser.add_argument("--pauses", action="store_true", help="stop the hosts in turn, each for a moment")
    parser.add_argument("--settings", action="append", help="SQL to run first; each time that it is given, all is measured again")
    parser.add_argument("--explain", action="store_true")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.inside:
        measure(args)
        # The hosts and the cables end with the namespace's first process.
        os._exit(0)
    with tempfile.TemporaryDirectory(prefix="ledgerline-") as folder:
        (args.dir or Path(folder)).mkdir(exist_ok=True)
        subprocess.run([*PRIVATE_NAMESPACES, sys.executable, *sys.argv, "--inside", "--dir", args.dir or folder], check=True)


if __name__ == "__main__":
    main()
