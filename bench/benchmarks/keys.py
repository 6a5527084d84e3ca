#!/usr/bin/env python3
"""What keys cost a load: the same rows are copied from CSV files into a table with no key, and into one with each kind.

    bench/benchmarks/keys.py --rows 100000000

Each line gives the wait and the whole cluster's processor time for the load, and then the wait for a night of 1% more rows.
"""

import argparse
import sys
import time
from pathlib import Path
from tempfile import TemporaryDirectory

import psycopg
from floor import cluster_seconds

sys.path.append(str(Path(__file__).resolve().parents[1]))

import servers

SHIPPERS = 1_000_000
COLUMNS = "id bigint, reference bigint, shipper int, day date, amount numeric(12, 2), status text, note text"
KEYS = {
    "no key": "",
    "key on the distribution key": ", PRIMARY KEY (id)",
    "key off the distribution key": ", UNIQUE (reference)",
    "foreign key": ", FOREIGN KEY (shipper) REFERENCES shipper",
}


def rows(first: int, last: int) -> str:
    """The ids rise. The references are distinct too, but scattered, so that zones cannot help to check them."""
    return f"""SELECT i, i * 2654435761 % 4294967296, i * 7919 % {SHIPPERS}, date '2025-01-01' + (i % 365)::int,
        (i * 31 % 100000) * 0.01, 'status ' || i % 7, md5(i::text) FROM generate_series({first}::bigint, {last}) i"""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    servers.add_cluster_options(parser)
    parser.add_argument("--rows", type=int, default=100_000_000)
    args = parser.parse_args()
    with (
        TemporaryDirectory() as folder,
        servers.ledgerline(args, f"--load-folder={folder}") as cluster,
        psycopg.connect(cluster.dsn, autocommit=True) as connection,
    ):

        def timed(sql: str) -> float:
            began = time.monotonic()
            connection.execute(sql.encode())
            return time.monotonic() - began

        timed(f"CREATE TABLE shipper (id int PRIMARY KEY); INSERT INTO shipper SELECT generate_series(0, {SHIPPERS})")
        timed(f"COPY ({rows(1, args.rows)}) TO 'history/' (FORMAT csv)")
        timed(f"COPY ({rows(args.rows + 1, args.rows + args.rows // 100)}) TO 'night/' (FORMAT csv)")
        waits = []
        for name, key in KEYS.items():
            timed(f"CREATE TABLE charge ({COLUMNS}{key}) DISTRIBUTED BY (id)")
            cpu_before = cluster_seconds(cluster)
            waits.append(timed("COPY charge FROM 'history/' (FORMAT csv)"))
            cpu = cluster_seconds(cluster) - cpu_before
            night = timed("COPY charge FROM 'night/' (FORMAT csv)")
            assert connection.execute("SELECT count(*) FROM charge").fetchone() == (args.rows + args.rows // 100,)
            print(f"{waits[-1]:6.2f} s {waits[-1] / waits[0]:5.2f}x {cpu:7.1f} cpu s, night {night:5.2f} s  {name}", flush=True)
            timed("DROP TABLE charge")
        cluster.check_processes()


if __name__ == "__main__":
    main()
