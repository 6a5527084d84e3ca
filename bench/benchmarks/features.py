#!/usr/bin/env python3
"""Times each step of features.sql once, at several sizes, beside PostgreSQL, and compares the answers.

The figures are milliseconds: those that the client waited, those of the cluster's processors, and those waited for PostgreSQL.
"""

import argparse
import re
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import adbc_driver_postgresql.dbapi as adbc
import psycopg
from sink import by_jdbc, by_psycopg

sys.path.append(str(Path(__file__).resolve().parents[1]))

import servers
import harness.benchmark  # noqa: F401
from harness.processes import processor_seconds

COLUMNS = "id, weight, mail, stage, depot, name, day"


def steps(rows: int) -> Iterator[tuple[str, str, str, str]]:
    """Each one's name, interface, argument and SQL. A setup has no name."""
    labels = ", ".join(f"'depot {n}'" for n in range(2000))
    text = Path(__file__).with_suffix(".sql").read_text().replace("{rows}", str(rows)).replace("{labels}", labels)
    for heading, sql in re.findall(r"^-- (?:setup|name: (.*))\n((?:(?!-- ).*\n)*)", text, flags=re.MULTILINE):
        name, _, way = heading.partition(" | ")
        *interfaces, argument = way.split() if " " in way else (way, "")
        for interface in interfaces:
            yield f"{name}, by {interface}" if len(interfaces) > 1 else name, interface, argument, sql.strip().removesuffix(";")


def run(db: psycopg.Connection, dsn: str, interface: str, argument: str, sql: str) -> tuple[object, float]:
    """The answer, and the seconds without those of getting ready."""
    numbers: list[tuple[object, ...]] = [(n,) * sql.count("%s") for n in range(1, 1 + int(argument))] if argument.isdigit() else []
    if interface in ("psycopg", "jdbc"):
        return (by_psycopg if interface == "psycopg" else by_jdbc)(dsn, sql, numbers, 1000)
    if interface == "copy":
        with db.cursor().copy("COPY plain TO STDOUT") as out:
            lines = b"".join(map(bytes, out))
        began = time.monotonic()
        with db.cursor().copy(f"COPY {argument} ({COLUMNS}) FROM STDIN".encode()) as into:
            into.write(lines)
        return None, time.monotonic() - began
    if interface in ("ingest", "arrow"):
        with adbc.connect(dsn, autocommit=True) as arrow, arrow.cursor() as cursor:
            began = time.monotonic()
            cursor.execute(sql or "SELECT * FROM plain")
            table = cursor.fetch_arrow_table()
            if interface == "ingest":
                db.execute(f"TRUNCATE {argument}".encode())
                began = time.monotonic()
                cursor.adbc_ingest(argument, table, mode="append")
            return len(table), time.monotonic() - began
    began = time.monotonic()
    results = [db.execute(sql.encode(), each or None) for each in numbers or [()]]
    seconds = time.monotonic() - began
    return [it.fetchall() if it.description and interface != "fetch" else max(it.rowcount, 0) for it in results], seconds


def attempt(db: psycopg.Connection, dsn: str, *step: str) -> tuple[object, float]:
    try:
        return run(db, dsn, *step)
    except (psycopg.Error, adbc.Error) as error:
        return str(error).splitlines()[0], float("nan")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    servers.add_cluster_options(parser)
    parser.add_argument("--rows", type=int, nargs="+", default=[1000, 300_000])
    parser.add_argument("--only", default="", help="a pattern for the steps' names; those that fill tables always run")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, servers.ledgerline(args, "--load-folder", folder) as cluster, servers.postgres() as postgres:
        pids = [process["pid"] for process in cluster.processes]
        for rows in args.rows:
            print(f"{f'{rows:,} rows':56}{'Ledgerline':>11}{'processors':>11}{'PostgreSQL':>11}")
            with psycopg.connect(cluster.dsn, autocommit=True) as ours, psycopg.connect(postgres, autocommit=True) as theirs:
                for db in ours, theirs:
                    db.execute("DROP SCHEMA public CASCADE; CREATE SCHEMA public; SET statement_timeout = '30s'")
                for name, interface, *step in steps(rows):
                    if name and interface != "copy" and not re.search(args.only, name):
                        continue
                    before = processor_seconds(pids)
                    answer, seconds = attempt(ours, cluster.dsn, interface, *step)
                    spent = processor_seconds(pids) - before
                    # The PostgreSQL has no port for JDBC.
                    their_interface = "psycopg" if interface == "jdbc" else interface
                    expected, their_seconds = (answer, float("nan")) if interface == "here" else attempt(theirs, postgres, their_interface, *step)
                    remark = "" if answer == expected and not isinstance(answer, str) else f"  {answer!s:.100} against {expected!s:.100}"
                    if name or remark:
                        print(f"{name:56}{1000 * seconds:11.0f}{1000 * spent:11.0f}{1000 * their_seconds:11.0f}{remark}", flush=True)


if __name__ == "__main__":
    main()
