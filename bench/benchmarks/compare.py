#!/usr/bin/env python3
"""Runs one workload on several builds and peers in turn, and checks every answer. It prints one line for each run.

    compare.py --dir DIR kestrel 100000000 PROGRAM:100 duckdb:45 hyper:45
    compare.py --dir DIR scattered 100000000 PROGRAM:9 duckdb:5 --cold '--ratio 5 --mbps 150'

A contender is a Ledgerline program, `duckdb` or `hyper`, and the number of decks that it is dealt. Each build gets a
newly loaded cluster for each run. DuckDB's answers are worked out once, and are kept in `--dir` with the peers' data.
`--rounds 0` only prepares those.
"""

import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import sys
from contextlib import redirect_stdout, suppress
from dataclasses import dataclass
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))

import servers
import harness.benchmark  # noqa: F401
from harness.cluster import Cluster

BENCHMARKS = Path(__file__).resolve().parent
WORKLOADS = BENCHMARKS.with_name("workloads")
PEERS = ("duckdb", "hyper")
EXPECTING_CLIENTS = 8
IDLE_SESSIONS = 260
SECONDS_TO_STOP = 20
FIGURES = {
    "{} s": r"queries/hour, in (\d+)",
    "{} not right": r"(\d+) not right",
    "{} retries": r"not right, (\d+) retries",
    "short p95 {}": r"^short +\d+ +\S+ +(\S+)",
    "writer p95 {}": r"^books: post +\d+ +\S+ +(\S+)",
    "load {} s": r"generated in place in (\S+)",
    "{} MB a query": r"(\S+) MB read from the disk",
    "{} KB a request": r"requests/s of (\d+)",
    "{} changes of role": r"(\d+) changes of role",
}
TROUBLE = r"^x\d+ .{,80}|^run again .{,60}|OVER THE CAP[^,\n]*|[1-9]\d* processes gone|idle sessions were dropped"


@dataclass
class Contender:
    name: str
    decks: int

    @staticmethod
    def parse(text: str) -> "Contender":
        name, _, decks = text.rpartition(":")
        return Contender(name, int(decks))


class Comparison:
    def __init__(self, args: argparse.Namespace) -> None:
        self.args = args
        self.dir: Path = args.dir
        self.name = f"{args.workload}-{args.rows}-{args.seed}"
        self.record = self.dir / "record.jsonl"
        self.draw = ["--seed", args.seed, "--draw", args.draw]
        self.data = ["--workload", WORKLOADS / args.workload, "--rows", args.rows, *self.draw, "--cache", args.dir]

    def script(self, path: Path, *options: object, limit: int | None = None) -> str:
        """Returns what a script printed. One that runs too long is interrupted, so that it stops what it started."""
        command = [sys.executable, str(path), *map(str, options)]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, start_new_session=True) as process:
            try:
                output = process.communicate(timeout=limit)[0]
            except (subprocess.TimeoutExpired, KeyboardInterrupt):
                os.killpg(process.pid, signal.SIGINT)
                with suppress(subprocess.TimeoutExpired):
                    process.wait(SECONDS_TO_STOP)
                with suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
                raise
        if process.returncode:
            raise subprocess.CalledProcessError(process.returncode, path.name)
        return output

    def expected_answers(self) -> Path:
        args = self.args
        decks = max(contender.decks for contender in args.contenders)
        stem = f"{self.name}-{args.draw}"
        # A longer deal begins with the queries of every shorter one.
        for path in self.dir.glob(f"{stem}-*.pickle"):
            if int(path.stem.rpartition("-")[2]) >= decks:
                return path
        partial = self.dir / f"{stem}.partial"
        self.script(BENCHMARKS / "answers.py", "expect", *self.data, "--decks", decks, "--clients", EXPECTING_CLIENTS, partial)
        return partial.rename(self.dir / f"{stem}-{decks}.pickle")

    def peer_data(self, peer: str) -> Path:
        path = self.dir / f"{self.name}.{peer}"
        if path.exists():
            return path
        script, step = (servers.CLOSEBENCH, "reference") if peer == "duckdb" else (WORKLOADS / "hyper.py", "load")
        try:
            self.script(script, step, *self.data)
        except BaseException:
            path.unlink(missing_ok=True)
            raise
        return path

    def prepare(self) -> None:
        self.expected_answers()
        for contender in self.args.contenders:
            if contender.name in PEERS:
                self.peer_data(contender.name)

    def run_cached(self, contender: Contender) -> str:
        args = self.args
        options = [*self.data, "--decks", contender.decks, "--record", self.record]
        if contender.name == "duckdb":
            return self.script(servers.CLOSEBENCH, "run", *options, "--dsn", "duckdb", "--duckdb-memory", "64GiB", limit=args.limit)
        if contender.name == "hyper":
            return self.script(WORKLOADS / "hyper.py", "run", *options, limit=args.limit)
        with Cluster(program=contender.name, port=args.port) as cluster:
            processes = servers.Cluster(contender.name, cluster.dir)
            options += ["--dsn", cluster.dsn, "--via", "sql", "--idle-sessions", IDLE_SESSIONS]
            output = self.script(servers.CLOSEBENCH, "load", "run", *options, limit=args.limit)
            with redirect_stdout(None):
                return output + ("" if processes.check_processes() else "OVER THE CAP or restarted\n")

    def run_cold(self, contender: Contender) -> str:
        args = self.args
        is_peer = contender.name in PEERS
        folder = args.dir / ("peers" if is_peer else "cluster")
        options = [*self.draw, "--decks", contender.decks, "--dir", folder, "--port", args.port, *args.cold.split()]
        if is_peer:
            options += [f"--{contender.name}", "--peer-data", self.peer_data(contender.name), "--clients", args.cold_peer_clients, "--keep"]
        else:
            options += ["--unchecked"]
        output = self.script(BENCHMARKS / "cold.py", contender.name, args.workload, args.rows, *options, limit=args.limit)
        shutil.move(folder / "record.jsonl", self.record)
        return output

    def rate(self) -> float:
        """Counts every answer, so that a peer loses nothing by rounding an average otherwise than DuckDB does."""
        queries = [answer for answer in map(json.loads, self.record.read_text().splitlines()) if "sql" in answer]
        return sum("rows" in query for query in queries) * 3600 / float(max(query["ended"] for query in queries))

    def run(self, contender: Contender) -> bool:
        """Prints one run's figures, and returns whether it counts."""
        check = [sys.executable, BENCHMARKS / "answers.py", "check", self.record, "--expected", self.expected_answers()]
        label = f"{self.args.workload} on {contender.name}:"
        try:
            output = self.run_cold(contender) if self.args.cold else self.run_cached(contender)
        except subprocess.SubprocessError as error:
            print(label, type(error).__name__, flush=True)
            return False
        checked = subprocess.run([*map(str, check)], stdout=subprocess.PIPE, text=True)
        output = checked.stdout + output
        figures = [form.format(found[1]) for form, pattern in FIGURES.items() if (found := re.search(pattern, output, re.M))]
        trouble = re.findall(TROUBLE, output, re.M)
        print(label, f"{self.rate():.0f} an hour,", ", ".join(figures + trouble), flush=True)
        return not checked.returncode and "OVER THE CAP" not in output and not any("gone" in line for line in trouble)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("workload", help="its name in bench/workloads")
    add("rows", type=int)
    add("contenders", type=Contender.parse, nargs="+", metavar="CONTENDER:DECKS")
    add("--cold", metavar="OPTIONS", help="run from disk, with these options of cold.py")
    add("--cold-peer-clients", type=int, default=6, help="with many more, a peer that has 2 GiB spills or fails")
    add("--dir", type=Path, required=True)
    add("--limit", type=int, default=900, help="the seconds after which a run, with its load, is given up")
    for name, default in {"rounds": 3, "seed": 1, "draw": 1, "port": 8000}.items():
        add(f"--{name}", type=int, default=default)
    args = parser.parse_args()
    args.dir.mkdir(parents=True, exist_ok=True)
    comparison = Comparison(args)
    comparison.prepare()
    outcomes = [comparison.run(contender) for _ in range(args.rounds) for contender in args.contenders]
    sys.exit(not all(outcomes))


if __name__ == "__main__":
    main()
