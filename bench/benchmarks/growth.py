#!/usr/bin/env python3
"""Takes a cluster from 4 hosts to 6 and then to 5 during the close, and compares it with one that was loaded on 5.

    python bench/benchmarks/growth.py --rows 100000000 --faults

With --faults, a random host is killed during each change, and started again a few seconds later. Every answer is checked.
On one machine added hosts bring no processors, so the figures show what a move costs, and not what a host gains.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from random import Random
from typing import Any, Self

sys.path.append(str(Path(__file__).resolve().parents[1]))

import harness.benchmark  # noqa: F401
from harness.cluster import Cluster

CLOSE = Path(__file__).resolve().parents[1] / "robustness/close_amid_faults.py"
MOVE_TIMEOUT = 7200
HOST_DOWN_SECONDS = 5
RETIRING = "h3"


@dataclass
class Phase:
    name: str
    began: float
    ended: float
    processor_seconds: float
    stored_bytes: int
    skew: float


class Close:
    """Runs the close again and again for the length of a `with` block. Its answers' times are those of `time.monotonic`."""

    def __init__(self, args: argparse.Namespace, cluster: Cluster) -> None:
        self.record = cluster.dir / "close.jsonl"
        self.command: list[str | Path] = [sys.executable, CLOSE, "--dsn", cluster.dsn, "--record", self.record, f"--rows={args.rows}"]
        self.command += [f"--clients={args.clients}", f"--decks={args.decks}"]
        self.answers: list[dict[str, Any]] = []
        self.runs: list[tuple[float, float]] = []
        self.has_failed = False
        self.ending = threading.Event()
        self.thread = threading.Thread(target=self.keep_running)
        subprocess.run([*self.command, "--via", "sql", "load"], check=True)

    def keep_running(self) -> None:
        while not self.ending.is_set() and not self.has_failed:
            self.has_failed = subprocess.run([*self.command, "run"]).returncode != 0
            ended = time.monotonic()
            answers = [json.loads(line) for line in self.record.read_text().splitlines()]
            start = ended - max(answer["ended"] for answer in answers)
            self.runs.append((start, ended))
            self.answers += [answer | {"began": start + answer["began"], "ended": start + answer["ended"]} for answer in answers]

    def __enter__(self) -> Self:
        self.thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.ending.set()
        self.thread.join()

    def is_right(self) -> bool:
        self.record.write_text("".join(json.dumps(answer) + "\n" for answer in self.answers))
        checked = subprocess.run([*self.command, "check"], capture_output=True, text=True)
        print(*(line for line in checked.stdout.splitlines() if "wrong" in line.lower() or "failed" in line), checked.stderr[-300:], sep="\n")
        return not checked.returncode and not self.has_failed

    def report(self, phase: Phase) -> None:
        within = [answer for answer in self.answers if phase.began <= answer["ended"] < phase.ended]
        queries = sum("sql" in answer for answer in within)
        running = sum(max(0, min(end, phase.ended) - max(start, phase.began)) for start, end in self.runs)
        books = max((answer["ended"] - answer["began"] for answer in within if "sql" not in answer), default=0)
        figures = f"{phase.ended - phase.began:9.0f}{3600 * queries / running:11.0f}{phase.processor_seconds / max(queries, 1):12.3f}{books:14.1f}"
        print(f"{phase.name:22}{figures}{sum(answer['retries'] for answer in within):9}{phase.stored_bytes >> 20:7}{phase.skew:7.2f}")


class Meter:
    """Adds up the processor time of a cluster's processes, those that have since ended included."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.ticks: dict[str, int] = {}
        threading.Thread(target=self.watch, daemon=True).start()

    def watch(self) -> None:
        while True:
            for process in Path("/proc").glob("[0-9]*"):
                with suppress(OSError):
                    words = (process / "cmdline").read_text().split("\0")
                    if words[1:2] in (["segment"], ["coordinator"]) and any(str(self.cluster.dir) in word for word in words):
                        self.ticks[process.name] = sum(map(int, (process / "stat").read_text().rpartition(")")[2].split()[11:13]))
            time.sleep(1)

    def measure(self, name: str, work: Callable[[], object]) -> Phase:
        began = time.monotonic()
        ticks = sum(list(self.ticks.values()))
        work()
        ended = time.monotonic()
        processor_seconds = (sum(list(self.ticks.values())) - ticks) / os.sysconf("SC_CLK_TCK")
        hosts = {primary["segment"]: primary["host"] for primary in self.cluster.processes(role="primary")}
        rows: Counter[str] = Counter()
        with self.cluster.connect() as session:
            sizes = session.execute("SELECT relname, pg_total_relation_size(oid) FROM pg_class WHERE relkind = 'r' AND oid > 16383 ORDER BY 2").fetchall()
            for segment, count in session.execute(f"SELECT gp_segment_id, count(*) FROM {sizes[-1][0]} GROUP BY 1"):
                rows[hosts[segment]] += count
        return Phase(name, began, ended, processor_seconds, sum(size for _, size in sizes), max(rows.values()) * len(rows) / rows.total())


def must(cluster: Cluster, verb: str, *options: str) -> None:
    done = cluster.command(verb, *options, timeout=MOVE_TIMEOUT)
    if done.returncode:
        raise RuntimeError(f"{verb} failed: {done.stderr}")


def amid_a_fault(args: argparse.Namespace, cluster: Cluster, random: Random, *command: str) -> None:
    def kill_a_host() -> None:
        time.sleep(random.uniform(2, 6))
        host = random.choice(sorted({process["host"] for process in cluster.processes()}))
        print(f"killing {host}", flush=True)
        cluster.signal(cluster.processes(host=host))
        time.sleep(HOST_DOWN_SECONDS)
        must(cluster, "up", "--detach")

    fault = threading.Thread(target=kill_a_host if args.faults else None)
    fault.start()
    must(cluster, *command, f"--timeout={MOVE_TIMEOUT}")
    fault.join()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rows", type=int, default=100_000_000, help="of the close's largest table")
    parser.add_argument("--clients", type=int, default=40)
    parser.add_argument("--decks", type=int, default=5, help="in each run of the close")
    parser.add_argument("--seconds", type=float, default=120, help="for which a cluster at rest is measured")
    parser.add_argument("--throttle", type=int, default=50)
    parser.add_argument("--faults", action="store_true")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--port", type=int, default=11000)
    args = parser.parse_args()
    random = Random(args.seed)

    def rest() -> None:
        time.sleep(args.seconds)

    with tempfile.TemporaryDirectory(prefix="ledgerline-") as scratch:
        with Cluster(hosts=4, port=args.port, folder=Path(scratch, "grown")) as cluster, Close(args, cluster) as grown:
            meter = Meter(cluster)

            def grow() -> None:
                must(cluster, "up", "--detach", "--hosts=6")
                amid_a_fault(args, cluster, random, "rebalance", f"--throttle={args.throttle}")

            phases = [meter.measure("4 hosts", rest), meter.measure("growing to 6", grow), meter.measure("6 hosts", rest)]
            phases.append(meter.measure("shrinking to 5", lambda: amid_a_fault(args, cluster, random, "retire", "--host", RETIRING)))
            phases.append(meter.measure("5 hosts", rest))
        is_right = grown.is_right()
    with tempfile.TemporaryDirectory(prefix="ledgerline-") as scratch:
        with Cluster(hosts=5, port=args.port, folder=Path(scratch, "loaded")) as cluster, Close(args, cluster) as loaded:
            reference = Meter(cluster).measure("loaded on 5", rest)
        is_right &= loaded.is_right()

    print(f"{'':22}{'seconds':>9}{'queries/h':>11}{'CPU s/query':>12}{'books, worst':>14}{'retries':>9}{'MiB':>7}{'skew':>7}")
    for phase in phases:
        grown.report(phase)
    loaded.report(reference)
    sys.exit(not is_right)


if __name__ == "__main__":
    main()
