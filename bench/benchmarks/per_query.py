#!/usr/bin/env python3
"""Shows which queries of a workload take a deck's processor time, on a running cluster that has their tables.

Each query runs alone. The figures are medians of processor milliseconds, and the last is that times the query's weight.
"""

import argparse
import json
import random
import statistics
import subprocess
import sys
from pathlib import Path

import psycopg

sys.path.insert(0, str(Path(__file__).parents[1]))
import harness.benchmark  # noqa: F401
from harness.cluster import BINARY
from harness.processes import processor_seconds
from workloads.closebench import Query


def read_cases(path: Path) -> list[Query]:
    models, *cases = path.read_text().split("-- name: ")
    return [Query(name, "", 1, False, {}, models + body) for name, body in (case.split("\n", 1) for case in cases)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--dir", required=True, help="the cluster's folder")
    parser.add_argument("--binary", default=BINARY)
    parser.add_argument("--rows", type=int, default=20_000_000, help="as given to closebench's load")
    parser.add_argument("--cases", type=Path, help="a file like long_queries.sql, to run in the place of its queries")
    parser.add_argument("--without", default="", help="rules to disable")
    parser.add_argument("--runs", type=int, default=3)
    args = parser.parse_args()

    status = json.loads(subprocess.check_output([args.binary, "status", "--dir", args.dir, "--json"]))
    pids = [process["pid"] for process in status["processes"] if process["pid"]]
    with psycopg.connect(status["dsn"], autocommit=True, prepare_threshold=None) as session:
        session.execute(f"SET ledgerline.disabled_rules = '{args.without}'")
        for query in read_cases(args.cases) if args.cases else map(Query.read, sorted(args.workload.glob("queries/*.sql"))):
            used = []
            for _ in range(args.runs):
                before = processor_seconds(pids)
                session.execute(query.draw(random.Random(1), args.rows)).fetchall()
                used.append(1000 * (processor_seconds(pids) - before))
            median = statistics.median(used)
            print(f"{query.name:28}{median:8.0f}{median * query.weight:8.0f}", flush=True)


if __name__ == "__main__":
    main()
