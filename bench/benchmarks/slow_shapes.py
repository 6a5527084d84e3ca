#!/usr/bin/env python3
"""Times each case of slow_shapes.sql alone, and checks its answer against DuckDB's.

The figures are medians of the processor milliseconds of all the cluster's processes, and of those that the client waited.
With --dir, the cluster's data and DuckDB's answers and times are kept for the next run.
"""

import argparse
import json
import math
import re
import statistics
import sys
import time
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import Any, TypedDict

import duckdb

sys.path.insert(0, str(Path(__file__).parents[1]))
import harness.benchmark  # noqa: F401
from harness.cluster import BINARY, Cluster
from harness.processes import processor_seconds

Rows = list[list[str]]


class Measurement(TypedDict):
    processor_ms: float
    elapsed_ms: float
    answer: Rows


def read_cases() -> tuple[list[str], dict[str, str]]:
    """The statements that make the data, and the queries by name."""
    setup, *cases = re.split(r"^-- name: ", Path(__file__).with_suffix(".sql").read_text(), flags=re.MULTILINE)
    statements = re.sub(r"--.*", "", setup).split(";")[:-1]
    return statements, {case.split()[0]: case.split("\n", 1)[1].split(";")[0] for case in cases}


def measure(execute: Callable[[], Any], clock: Callable[[], float], runs: int) -> Measurement:
    """The first run only warms the caches."""
    used, waited, answers = [], [], []
    for _ in range(runs + 1):
        before = clock()
        began = time.monotonic()
        rows = execute().fetchall()
        waited.append(1000 * (time.monotonic() - began))
        used.append(1000 * (clock() - before))
        answers.append(sorted([str(value) for value in row] for row in rows))
    assert all(agree(answer, answers[0]) for answer in answers), "two runs gave different answers"
    return {"processor_ms": statistics.median(used[1:]), "elapsed_ms": statistics.median(waited[1:]), "answer": answers[0]}


def agree(ours: Rows, theirs: Rows) -> bool:
    def same(a: str, b: str) -> bool:
        is_fraction = all(re.fullmatch(r"-?\d+\.\d+", value) for value in (a, b))
        return a == b or (is_fraction and math.isclose(float(a), float(b), rel_tol=1e-13))

    return len(ours) == len(theirs) and all(all(map(same, a, b)) for a, b in zip(ours, theirs, strict=True))


def on_duckdb(setup: Sequence[str], cases: dict[str, str], runs: int) -> dict[str, Measurement]:
    with duckdb.connect() as database:
        database.execute("SET integer_division = true")
        for statement in setup:
            database.execute(re.sub(r"DISTRIBUTED BY \(\w+\)", "", statement))
        return {name: measure(partial(database.execute, sql), time.process_time, runs) for name, sql in cases.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", default=BINARY)
    parser.add_argument("--dir", type=Path)
    parser.add_argument("--only", default="", help="a pattern for the names of the cases")
    parser.add_argument("--without", default="", help="rules to disable")
    parser.add_argument("--runs", type=int, default=3)
    args = parser.parse_args()

    setup, cases = read_cases()
    with Cluster(program=args.binary, folder=args.dir) as cluster, cluster.connect() as session:
        kept = cluster.dir / "duckdb.json"
        if not kept.exists():
            for statement in setup:
                session.execute(statement)
            kept.write_text(json.dumps(on_duckdb(setup, cases, args.runs)))
        reference: dict[str, Measurement] = json.loads(kept.read_text())
        session.execute(f"SET ledgerline.disabled_rules = '{args.without}'")
        clock = partial(processor_seconds, [process["pid"] for process in cluster.processes()])
        print(f"{'':32}{'processor':>10}{'elapsed':>10}{'DuckDB':>10}{'elapsed':>10}")
        wrong = []
        for name in filter(partial(re.search, args.only), cases):
            ours = measure(partial(session.execute, cases[name]), clock, args.runs)
            figures = [f"{it['processor_ms']:10.0f}{it['elapsed_ms']:10.0f}" for it in (ours, reference[name])]
            print(f"{name:32}", *figures, sep="", flush=True)
            if not agree(ours["answer"], reference[name]["answer"]):
                wrong.append(name)
    sys.exit(f"wrong answers: {', '.join(wrong)}" if wrong else 0)


if __name__ == "__main__":
    main()
