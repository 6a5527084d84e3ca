#!/usr/bin/env python3
"""Checks that the queries of workloads/quadratic take time in proportion to their rows, in memory and when spilling.

Each runs at one size and at ten times that. Its value must be that of its rewritten form, which is how an expert would
ask, and the recorded one if there is any. It fails if a value is wrong, or if ten times the rows cost over 15 times as much.
"""

import argparse
import re
import sys
from dataclasses import dataclass
from pathlib import Path
from string import Template

import psycopg
from floor import cluster_seconds

sys.path.append(str(Path(__file__).resolve().parents[1]))

import servers

FOLDER = Path(__file__).resolve().parents[1] / "workloads" / "quadratic"
MAX_GROWTH = 15


@dataclass
class Case:
    name: str
    value: int | None
    query: str
    rewritten: str | None


@dataclass
class Script:
    """`-- rows: N` and the tables come first. Then each `-- case: NAME [= VALUE]` has a query, and perhaps a
    `-- rewritten` one. Without that, it shares the last case's."""

    rows: int
    setup: str
    cases: list[Case]

    @staticmethod
    def read(path: Path) -> "Script":
        setup, *parts = path.read_text().split("-- case: ")
        cases: list[Case] = []
        for part in parts:
            heading, _, body = part.partition("\n")
            name, _, value = heading.partition(" = ")
            query, _, rewritten = body.partition("-- rewritten\n")
            cases.append(Case(name, int(value) if value else None, query, rewritten or (cases[-1].rewritten if cases else None)))
        return Script(int(setup.split("-- rows: ")[1].split()[0]), setup, cases)


def with_rows(sql: str, rows: int) -> str:
    pairs = ", ".join(f"({row}, {row % 89})" for row in range(1, min(rows, 1_000_000), 200)) if "$pairs" in sql else ""
    return Template(sql).substitute(rows=rows, pairs=pairs)


def measure(cluster: servers.Cluster, session: psycopg.Connection, sql: str, runs: int) -> tuple[float, object]:
    """The least processor time of some runs, and their value."""
    times, values = [], set()
    for _ in range(runs):
        before = cluster_seconds(cluster)
        try:
            values.add(session.execute(sql.encode()).fetchall()[0][0])
        except (psycopg.errors.QueryCanceled, psycopg.errors.DiskFull):
            return float("inf"), None
        times.append(cluster_seconds(cluster) - before)
    assert len(values) == 1, f"{sql} gave {values}"
    return min(times), values.pop()


def run(cluster: servers.Cluster, script: Script, args: argparse.Namespace) -> bool:
    seconds: dict[tuple[str, str, int], float] = {}
    wrong = set()
    for scale in (1, 10):
        rows = script.rows * scale
        with psycopg.connect(cluster.dsn, autocommit=True, prepare_threshold=None) as session:
            session.execute(with_rows(script.setup, rows).encode())
            session.execute(f"SET statement_timeout = '{args.timeout}s'".encode())
            for case in script.cases:
                values: set[object] = {case.value} if scale == 1 and case.value is not None else set()
                for form, sql in (("plain", case.query), ("spilling", case.query), ("rewritten", case.rewritten)):
                    if sql:
                        session.execute(f"SET ledgerline.force_spill = {form == 'spilling'}".encode())
                        seconds[case.name, form, scale], value = measure(cluster, session, with_rows(sql, rows), args.runs)
                        values |= {value} - {None}
                if len(values) > 1:
                    wrong.add(case.name)
    has_passed = True
    for case in script.cases:
        line = f"{case.name:32}"
        is_slow = False
        for form in ("plain", "spilling"):
            small, large = (seconds[case.name, form, scale] for scale in (1, 10))
            is_slow |= not large / small <= MAX_GROWTH
            line += f"{small:8.3f}{large:8.3f}{large / small:6.1f}x  "
        if case.rewritten:
            line += "".join(f"{seconds[case.name, 'plain', scale] / seconds[case.name, 'rewritten', scale]:6.1f}x" for scale in (1, 10))
        print(line, "WRONG" if case.name in wrong else "SLOW" if is_slow else "", flush=True)
        has_passed &= not is_slow and case.name not in wrong
    return has_passed


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    servers.add_cluster_options(parser)
    parser.add_argument("--only", default="", help="a pattern for the names of the cases")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--timeout", type=int, default=60, help="in seconds, for each query")
    args = parser.parse_args()
    scripts = [Script.read(path) for path in sorted(FOLDER.glob("*.sql"))]
    for script in scripts:
        script.cases = [case for case in script.cases if re.search(args.only, case.name)]
    print(f"{'processor seconds':32}{'1x':>8}{'10x':>8}{'spilling 1x':>17}{'10x':>8}{'over rewritten':>23}")
    with servers.ledgerline(args) as cluster:
        results = [run(cluster, script, args) for script in scripts if script.cases]
    sys.exit(not all(results))


if __name__ == "__main__":
    main()
