#!/usr/bin/env python3
"""Compares what a row policy and the same WHERE cost each query of the close, on a running cluster that has its tables.

One role reads the three largest tables under the policy. Another is exempt, and reads views that have the WHERE. They take
turns. The figures are medians of processor milliseconds, and a deck is their sum by weight. The answers must agree.
"""

import argparse
import difflib
import random
import re
import statistics
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import psycopg

sys.path.insert(0, str(Path(__file__).parents[1]))
import harness.benchmark  # noqa: F401
from harness.cluster import BINARY, Cluster
from harness.processes import processor_seconds
from workloads.closebench import Query

QUERIES = Path(__file__).parents[1] / "workloads/kestrel/queries"
TABLES = ["shipment", "shipment_event", "invoice_line"]
ROLES = ["by_policy", "by_where"]


@contextmanager
def limited_to(condition: str, session: psycopg.Connection) -> Iterator[None]:
    with session.transaction():
        session.execute("CREATE ROLE by_policy IN ROLE pg_read_all_data; CREATE ROLE by_where BYPASSRLS IN ROLE pg_read_all_data")
        # A role's own schema comes first on its search path.
        session.execute("CREATE SCHEMA by_where")
        for table in TABLES:
            session.execute(f"CREATE VIEW by_where.{table} AS SELECT * FROM {table} WHERE {condition}")
            session.execute(f"CREATE POLICY own ON {table} USING ({condition}); ALTER TABLE {table} ENABLE ROW LEVEL SECURITY")
    try:
        yield
    finally:
        session.execute("RESET ROLE; DROP SCHEMA by_where CASCADE; DROP ROLE by_policy, by_where")
        for table in TABLES:
            session.execute(f"DROP POLICY own ON {table}; ALTER TABLE {table} DISABLE ROW LEVEL SECURITY")


def plan(session: psycopg.Connection, role: str, sql: str) -> list[str]:
    """Its operators, without the aliases and estimates."""
    session.execute(f"SET ROLE {role}")
    lines = [line for (line,) in session.execute(f"EXPLAIN {sql}") if "->" in line]
    return [re.sub(r"( on \w+) \w+$", r"\1", line.split("  (")[0]) for line in lines]


def milliseconds(session: psycopg.Connection, pids: list[int], sql: str, runs: int) -> list[float]:
    used: dict[str, list[float]] = {role: [] for role in ROLES}
    answers = []
    for role in ROLES * runs:
        session.execute(f"SET ROLE {role}")
        before = processor_seconds(pids)
        answers.append(sorted(map(repr, session.execute(sql))))
        used[role].append(1000 * (processor_seconds(pids) - before))
    assert all(answer == answers[0] for answer in answers), f"the answers differ: {sql}"
    return [statistics.median(used[role]) for role in ROLES]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("condition", help="on shipper_id, which all three tables have")
    parser.add_argument("--dir", required=True, help="the cluster's folder")
    parser.add_argument("--binary", default=BINARY)
    parser.add_argument("--rows", type=int, default=20_000_000, help="as given to closebench's load")
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--explain", action="store_true", help="also print how the plans differ")
    args = parser.parse_args()

    cluster = Cluster(program=args.binary, folder=args.dir)
    pids = [process["pid"] for process in cluster.processes()]
    decks = [0.0, 0.0]
    print(f"{'':28}  policy   WHERE  plan")
    with psycopg.connect(cluster.status()["dsn"], autocommit=True, prepare_threshold=None) as session, limited_to(args.condition, session):
        for query in map(Query.read, sorted(QUERIES.glob("*.sql"))):
            sql = query.draw(random.Random(1), args.rows)
            under_policy, written = (plan(session, role, sql) for role in ROLES)
            used = milliseconds(session, pids, sql, args.runs)
            decks = [deck + query.weight * own for deck, own in zip(decks, used, strict=True)]
            print(f"{query.name:28}{used[0]:8.0f}{used[1]:8.0f}  {'same' if under_policy == written else 'differs'}", flush=True)
            if args.explain:
                print(*difflib.unified_diff(under_policy, written, "policy", "WHERE", lineterm=""), sep="\n", end="\n" * (under_policy != written))
    print(f"{'a deck':28}{decks[0]:8.0f}{decks[1]:8.0f}")


if __name__ == "__main__":
    main()
