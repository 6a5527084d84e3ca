#!/usr/bin/env python3
"""How far a subscription lags when every transaction updates, deletes and inserts rows in each of many tables. The target is 10 s.

The lag is the age of the newest transaction that a reader sees. The tables must be equal at the end.
"""

import argparse
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

sys.path.append(str(Path(__file__).resolve().parents[1]))

import servers
import harness.benchmark  # noqa: F401
from harness.postgres import server
from harness.processes import processor_seconds, wait_for

LAG = "SELECT extract(epoch FROM clock_timestamp() - at)::float8, n FROM beat"


def write(dsn: str, tables: list[str], rows: int, seconds: int) -> int:
    """Commits a transaction each second, and returns how many."""
    with psycopg.connect(dsn, autocommit=True) as there:
        for n in range(1, seconds + 1):
            due = time.monotonic() + 1
            changes = f"""UPDATE {{0}} SET amount = amount + 1 WHERE id > {rows // 2} AND id % 1000 = {n};
                DELETE FROM {{0}} WHERE id = {n}; INSERT INTO {{0}} VALUES ({-n}, 0, 'new');"""
            there.execute(f"{''.join(map(changes.format, tables))} UPDATE beat SET at = clock_timestamp(), n = {n}".encode())
            time.sleep(max(0, due - time.monotonic()))
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    servers.add_cluster_options(parser)
    parser.add_argument("--tables", type=int, default=300)
    parser.add_argument("--rows", type=int, default=2000, help="in each")
    parser.add_argument("--seconds", type=int, default=30)
    args = parser.parse_args()
    tables = [f"stock_{n}" for n in range(args.tables)]
    with server("wal_level=logical") as source, servers.ledgerline(args) as cluster:
        here, there = (psycopg.connect(dsn, autocommit=True) for dsn in (cluster.dsn, source.dsn))
        for db in here, there:
            db.execute("CREATE TABLE beat (id int PRIMARY KEY, at timestamptz, n int)")
            db.execute("".join(f"CREATE TABLE {table} (id int PRIMARY KEY, amount numeric(12,2), label text);" for table in tables).encode())
        there.execute("".join(f"INSERT INTO {table} SELECT n, n, md5(n::text) FROM generate_series(1, {args.rows}) n;" for table in tables).encode())
        there.execute("INSERT INTO beat VALUES (1, NULL, 0); CREATE PUBLICATION shop FOR ALL TABLES")
        began = time.monotonic()
        here.execute(f"CREATE SUBSCRIPTION shop CONNECTION '{source.dsn}' PUBLICATION shop".encode())
        assert wait_for(lambda: here.execute("SELECT state FROM pg_stat_subscription").fetchone() == ("following",), 3600, every=0.05)
        print(f"copied {args.tables} tables in {time.monotonic() - began:.1f} s", flush=True)

        pids = [process["pid"] for process in cluster.processes]
        before = processor_seconds(pids)
        there.execute("UPDATE beat SET at = clock_timestamp()")
        lags: list[float] = []
        batches = {0}
        with ThreadPoolExecutor() as pool:
            writer = pool.submit(write, source.dsn, tables, args.rows, args.seconds)
            while not writer.done() or writer.result() not in batches:
                [(lag, n)] = here.execute(LAG)
                lags += [] if lag is None else [lag]
                batches.add(n)
                time.sleep(0.1)
        spent = (processor_seconds(pids) - before) / (len(batches) - 1)
        print(f"lag {statistics.median(lags):.1f} s in the median, and {max(lags):.1f} s at worst; {len(batches) - 1} batches of {spent:.1f} processor seconds")
        for table in tables:
            digest = f"SELECT count(*), sum(id * amount), max(label) FROM {table}".encode()
            assert here.execute(digest).fetchall() == there.execute(digest).fetchall(), f"{table} differs"


if __name__ == "__main__":
    main()
