#!/usr/bin/env python3
"""Rows a second for a sink's batches of keyed writes, by psycopg and JDBC. The target is 20,000 for each kind.

Each batch commits. The counts and the table are compared with those of PostgreSQL, which is sent the same by psycopg.
"""

import argparse
import itertools
import re
import subprocess
import sys
import time
from pathlib import Path
from random import Random

import psycopg

sys.path.append(str(Path(__file__).resolve().parents[1]))

import servers
import harness.benchmark  # noqa: F401
from harness.processes import processor_seconds

HERE = Path(__file__).resolve().parent
JDBC_DRIVER = HERE.parents[1] / "target/postgresql-42.7.15.jar"
TABLE = """DROP TABLE IF EXISTS stock; CREATE TABLE stock (id bigint PRIMARY KEY, amount bigint, label text);
           INSERT INTO stock SELECT 2 * n, 0, '' FROM generate_series(0, {rows}) n"""
DIGEST = "SELECT count(*), sum(amount * (id % 1009)), sum(length(label)) FROM stock"
# Each takes an amount, a label and a key, or only the last.
KINDS = {
    "update": "UPDATE stock SET amount = amount + %s, label = %s WHERE id = %s",
    "delete": "DELETE FROM stock WHERE id = %s",
    "upsert": """INSERT INTO stock (amount, label, id) VALUES (%s, %s, %s)
                 ON CONFLICT (id) DO UPDATE SET amount = excluded.amount, label = excluded.label""",
    "merge": """MERGE INTO stock t USING (VALUES (%s, %s, %s)) s (amount, label, id) ON t.id = s.id
                WHEN MATCHED THEN UPDATE SET amount = t.amount + s.amount, label = s.label
                WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.amount, s.label)""",
}
Row = tuple[object, ...]


def keys(spread: str, args: argparse.Namespace) -> list[int]:
    """Half of them are in the table. Of the skewed ones, a tenth are one key."""
    dice = Random(1)
    distinct = dice.sample(range(2 * args.rows), args.statements)
    if spread == "skewed":
        return [distinct[int(args.statements ** dice.random()) - 1] for _ in distinct]
    return distinct if spread == "distinct" else [distinct[n // 4] for n in range(args.statements)]


def by_psycopg(dsn: str, sql: str, rows: list[Row], size: int) -> tuple[int, float]:
    with psycopg.connect(dsn) as connection, connection.cursor() as cursor:
        began = time.monotonic()
        count = 0
        for first in range(0, len(rows), size):
            cursor.executemany(sql.encode(), rows[first : first + size])
            count += cursor.rowcount
            connection.commit()
        return count, time.monotonic() - began


def by_jdbc(dsn: str, sql: str, rows: list[Row], size: int) -> tuple[int, float]:
    with psycopg.connect(dsn) as connection:
        info = connection.info
        url = f"jdbc:postgresql://{info.host}:{info.port}/{info.dbname}?user={info.user}&password={info.password}"
    command = ["java", "-cp", str(JDBC_DRIVER), str(HERE / "SendBatches.java"), url, sql.replace("%s", "?"), str(size)]
    lines = "".join("\t".join(map(str, row)) + "\n" for row in rows)
    count, seconds = subprocess.run(command, input=lines, stdout=subprocess.PIPE, text=True, check=True).stdout.split()
    return int(count), float(seconds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    servers.add_cluster_options(parser)
    parser.add_argument("--rows", type=int, default=1_000_000, help="in the table")
    parser.add_argument("--statements", type=int, default=20_000)
    parser.add_argument("--batch", type=int, default=1000)
    parser.add_argument("--only", default="", help="a pattern for the cases, such as 'update skewed'")
    args = parser.parse_args()
    table = TABLE.format(rows=args.rows).encode()
    is_right = True
    print(f"{'rows a second':26}{'Ledgerline':>11}{'PostgreSQL':>11}   µs of processor a row: coordinators, segments")
    with servers.ledgerline(args) as cluster, servers.postgres() as reference:
        pids = [[it["pid"] for it in cluster.processes if it["role"] in roles] for roles in (("coordinator", "standby"), ("primary", "mirror"))]
        with psycopg.connect(cluster.dsn, autocommit=True) as ours, psycopg.connect(reference, autocommit=True) as theirs:
            for (kind, sql), spread in itertools.product(KINDS.items(), ["distinct", "fourfold", "skewed"]):
                drivers = {f"{kind} {spread} {name}": send for name, send in [("psycopg", by_psycopg), ("jdbc", by_jdbc)]}
                drivers = {name: send for name, send in drivers.items() if re.search(args.only, name)}
                if not drivers:
                    continue
                rows: list[Row] = [(n, f"label {n}", key)[-sql.count("%s") :] for n, key in enumerate(keys(spread, args))]
                theirs.execute(table)
                expected, their_seconds = by_psycopg(reference, sql, rows, args.batch)
                for name, send in drivers.items():
                    ours.execute(table)
                    before = [processor_seconds(each) for each in pids]
                    count, seconds = send(cluster.dsn, sql, rows, args.batch)
                    spent = [f"{(processor_seconds(each) - start) / len(rows) * 1e6:6.0f}" for each, start in zip(pids, before)]
                    is_same = (count, ours.execute(DIGEST).fetchall()) == (expected, theirs.execute(DIGEST).fetchall())
                    is_right &= is_same
                    print(f"{name:26}{len(rows) / seconds:11,.0f}{len(rows) / their_seconds:11,.0f}", *spent, "" if is_same else "WRONG", flush=True)
    sys.exit(not is_right)


if __name__ == "__main__":
    main()
