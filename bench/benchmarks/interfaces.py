#!/usr/bin/env python3
"""Times each way in and out, at several sizes, beside PostgreSQL. Each figure is the best of three, in milliseconds."""

import argparse
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import adbc_driver_postgresql.dbapi as adbc
import psycopg

sys.path.append(str(Path(__file__).resolve().parents[1]))

import servers

HERE = Path(__file__).resolve().parent
JDBC_DRIVER = HERE.parents[1] / "target/postgresql-42.7.15.jar"
TABLES = """
DROP TABLE IF EXISTS parcel, arrived;
CREATE TABLE parcel AS SELECT n::bigint AS id, 1000 / (1 + n % 997) AS zone, (n::bigint * n % 9001 * 0.05)::numeric(12,2) AS price, n / 7.0::float8 AS kilos,
    timestamp '2026-01-01' + n * interval '3 seconds' AS at, md5(n::text) AS code, nullif('depot ' || n % 40, 'depot 0') AS depot FROM generate_series(1, {rows}) n;
ALTER TABLE parcel ADD PRIMARY KEY (id);
CREATE TABLE arrived (LIKE parcel)"""
DIGEST = "SELECT count(*), sum(id * zone), sum(price), max(kilos), max(at), min(code), count(depot) FROM {}"
LOOKUPS = 100


def measure(dsn: str, rows: int, folder: str, is_ledgerline: bool) -> dict[str, float]:
    """The seconds that each way takes. It fails if one gives other rows than the table's."""
    seconds: dict[str, float] = {}
    with psycopg.connect(dsn, autocommit=True) as db, adbc.connect(dsn, autocommit=True) as arrow, arrow.cursor() as arrow_cursor:
        db.execute(TABLES.format(rows=rows).encode())

        def run(name: str, work: Callable[[], int], expected: int = rows) -> None:
            for _ in range(3):
                db.execute("TRUNCATE arrived")
                began = time.monotonic()
                count = work()
                seconds[name] = min(seconds.get(name, float("inf")), time.monotonic() - began)
                assert count == expected, f"{name} gave {count} rows"
            digests = [db.execute(DIGEST.format(table).encode()).fetchall() for table in ("parcel", "arrived")]
            assert not name.startswith("in") or digests[0] == digests[1], f"{name} changed the rows"

        def count(sql: str) -> Callable[[], int]:
            return lambda: db.execute(sql.encode()).rowcount

        def psql(command: str) -> Callable[[], int]:
            return lambda: int(subprocess.check_output(["psql", "-X", dsn, "-c", command]).split()[-1])

        def read_arrow() -> int:
            arrow_cursor.execute("SELECT * FROM parcel")
            return len(arrow_cursor.fetch_arrow_table())

        def look_up() -> int:
            return sum(len(db.execute("SELECT * FROM parcel WHERE id = %s", [1 + n * 7919 % rows], prepare=True).fetchall()) for n in range(LOOKUPS))

        run("out: libpq alone", count("SELECT * FROM parcel"))
        run("out: psycopg", lambda: len(db.execute("SELECT * FROM parcel").fetchall()))
        run("out: ADBC", read_arrow)
        run("out: CSV to psql", psql(f"\\copy parcel TO '{folder}/client.csv' CSV"))
        run("in: CSV from psql", psql(f"\\copy arrived FROM '{folder}/client.csv' CSV"))
        run("in: CSV file", count(f"COPY arrived FROM '{folder}/client.csv' CSV"))
        arrow_cursor.execute("SELECT id, zone, price::text, kilos, at, code, depot FROM parcel")
        table = arrow_cursor.fetch_arrow_table()
        run("new table: ADBC", lambda: arrow_cursor.adbc_ingest("ingested", table, mode="replace"))
        # The PostgreSQL has no port for JDBC, no Parquet, and no right to write to the folder.
        if is_ledgerline:
            url = f"jdbc:postgresql://{db.info.host}:{db.info.port}/{db.info.dbname}?user={db.info.user}"
            read, taken = subprocess.check_output(["java", "-cp", JDBC_DRIVER, HERE / "ReadResult.java", url, "SELECT * FROM parcel"]).split()
            assert int(read) == rows
            seconds["out: JDBC, once"] = float(taken)
            run("out: CSV file", count("COPY parcel TO 'one.csv' CSV"))
            run("out: Parquet file", count("COPY parcel TO 'one.parquet' (FORMAT parquet)"))
            run("out: Parquet folder", lambda: count(f"COPY parcel TO '{time.time_ns()}/' (FORMAT parquet)")())
            run("in: Parquet file", count("COPY arrived FROM 'one.parquet' (FORMAT parquet)"))
        run(f"{LOOKUPS} prepared look-ups", look_up, LOOKUPS)
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    servers.add_cluster_options(parser)
    parser.add_argument("--rows", type=int, nargs="+", default=[1000, 2_000_000])
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, servers.ledgerline(args, "--load-folder", folder) as cluster, servers.postgres() as postgres:
        Path(folder).chmod(0o755)
        for rows in args.rows:
            ours = measure(cluster.dsn, rows, folder, True)
            theirs = measure(postgres, rows, folder, False)
            print(f"{f'{rows:,} rows':24}{'Ledgerline':>12}{'PostgreSQL':>12}")
            for name, taken in ours.items():
                print(f"{name:24}{1000 * taken:12.1f}" + (f"{1000 * theirs[name]:12.1f}" if name in theirs else ""))


if __name__ == "__main__":
    main()
