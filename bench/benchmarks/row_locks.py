#!/usr/bin/env python3
"""How often writers of different rows of one keyed table commit, if each holds its transaction open for a while.

    bench/benchmarks/row_locks.py --writers 1 64 --hold 20
    bench/benchmarks/row_locks.py --writers 1 --hold 0 --ledgerline OLD     # what one writer alone pays

Each line gives the commits a second, their ratio to the first number of writers, and the cluster's processor time for each.
Every commit must show in the table once.
"""

import argparse
import random
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import psycopg
from floor import cluster_seconds

sys.path.append(str(Path(__file__).resolve().parents[1]))

import servers

STATEMENTS = {
    "update": "UPDATE account SET balance = balance + 1 WHERE id = {old}",
    "insert": "INSERT INTO account VALUES ({new}, 1, 'new')",
    "upsert": "INSERT INTO account AS a VALUES ({old}, 1, 'new') ON CONFLICT (id) DO UPDATE SET balance = a.balance + 1",
    "merge": "MERGE INTO account USING (SELECT {old} AS n) s ON id = n WHEN MATCHED THEN UPDATE SET balance = balance + 1",
}


def write(dsn: str, args: argparse.Namespace, statement: str, writers: int, start: float, number: int) -> int:
    """Returns how often it committed. Its ids are those that leave its number as their remainder."""
    commits = 0
    with psycopg.connect(dsn, autocommit=not args.hold) as connection:
        time.sleep(max(0, start - time.monotonic()))
        while time.monotonic() < start + args.seconds:
            old = random.randrange(number, args.rows, writers)
            connection.execute(statement.format(old=old, new=args.rows + commits * writers + number).encode())
            time.sleep(args.hold / 1000)
            connection.commit()
            commits += 1
    return commits


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    servers.add_cluster_options(parser)
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--writers", type=int, nargs="+", default=[1, 64])
    parser.add_argument("--hold", type=float, default=20, help="milliseconds; with 0, each statement is a transaction by itself")
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--statements", nargs="+", choices=STATEMENTS, default=list(STATEMENTS))
    args = parser.parse_args()
    with servers.ledgerline(args) as cluster, psycopg.connect(cluster.dsn, autocommit=True) as connection:
        for name in args.statements:
            rates = []
            for writers in args.writers:
                connection.execute("CREATE TABLE account (id bigint PRIMARY KEY, balance bigint, note text)")
                connection.execute("INSERT INTO account SELECT i, 0, md5(i::text) FROM generate_series(0, %s::int - 1) i", [args.rows])
                start = time.monotonic() + 3
                with ProcessPoolExecutor(writers) as pool:
                    counts = pool.map(partial(write, cluster.dsn, args, STATEMENTS[name], writers, start), range(writers))
                    time.sleep(max(0, start - time.monotonic()))
                    cpu_before = cluster_seconds(cluster)
                    commits = sum(counts)
                    rates.append(commits / (time.monotonic() - start))
                cpu = 1000 * (cluster_seconds(cluster) - cpu_before) / commits
                assert connection.execute("SELECT sum(balance), count(*) - count(DISTINCT id + 1) FROM account").fetchone() == (commits, 0)
                print(f"{name:7} {writers:3} writers {rates[-1]:7.1f} commits/s {rates[-1] / rates[0]:5.1f}x {cpu:6.2f} cpu ms", flush=True)
                connection.execute("DROP TABLE account")
        cluster.check_processes()


if __name__ == "__main__":
    main()
