#!/usr/bin/env python3
"""Measures what one rule is worth to each query of a folder, on a running cluster that has their tables.

Each query runs alone, alternately with the rule and without. The figures are medians of the processor seconds of all the
cluster's processes, and of the seconds that the client waited. The answers must agree.
"""

import argparse
import json
import random
import re
import statistics
import subprocess
import sys
import time
from pathlib import Path

import psycopg

sys.path.insert(0, str(Path(__file__).parents[1] / "workloads"))
from closebench import Query

sys.path.append(str(Path(__file__).resolve().parents[1]))

import harness.benchmark  # noqa: F401
from harness.processes import processor_seconds


def measure(session, pids, sql):
    used = processor_seconds(pids)
    began = time.monotonic()
    answer = sorted(map(repr, session.execute(sql, prepare=False).fetchall()))
    waited = time.monotonic() - began
    return processor_seconds(pids) - used, waited, answer


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("rule")
    add("queries", type=Path, help="a folder of queries in closebench's form")
    add("--dir", required=True, help="the cluster's folder")
    add("--binary", default="target/release/ledgerline")
    add("--rows", type=int, default=30_000_000, help="as given to closebench's load")
    add("--without", default="", help="a rule that stays off in all runs")
    add("--only", default="", help="a pattern for the names of the queries")
    add("--runs", type=int, default=3)
    add("--draw", type=int, default=1, help="which parameters")
    add("--explain", action="store_true", help="print EXPLAIN ANALYZE instead")
    args = parser.parse_args()

    status = json.loads(subprocess.check_output([args.binary, "status", "--dir", args.dir, "--json"]))
    pids = [process["pid"] for process in status["processes"] if process["pid"]]
    session = psycopg.connect(status["dsn"], autocommit=True)
    if not args.explain:
        print(f"{'':28} processor s, off and on   waited s, off and on")
    for path in sorted(path for path in args.queries.glob("*.sql") if re.search(args.only, path.stem)):
        sql = Query.read(path).draw(random.Random(args.draw), args.rows)
        if args.explain:
            print(f"== {path.stem}", *(line for (line,) in session.execute(f"EXPLAIN ANALYZE {sql}")), sep="\n")
            continue
        off, on = [], []
        for _ in range(args.runs):
            for runs, disabled in ((off, f"{args.rule},{args.without}".strip(",")), (on, args.without)):
                session.execute(f"SET ledgerline.disabled_rules = '{disabled}'")
                runs.append(measure(session, pids, sql))
        assert all(run[2] == off[0][2] for run in off + on), f"the answers to {path.stem} differ"
        medians = [statistics.median(run[figure] for run in runs) for figure in (0, 1) for runs in (off, on)]
        print(f"{path.stem:28}", *(f"{median:11.3f}" for median in medians), flush=True)


if __name__ == "__main__":
    main()
