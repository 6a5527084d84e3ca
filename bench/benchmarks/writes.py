#!/usr/bin/env python3
"""What it costs to load a workload's largest table through one COPY, and then to run some statements on it.

    bench/benchmarks/writes.py --workload bench/workloads/wide --rows 1000000 \\
        "UPDATE parcel_event SET duty = 1 WHERE event_id % 100 = 0" "VACUUM parcel_event"

Each line gives the wait, the processor time of the whole cluster, and the size of one copy of the table afterwards.
"""

import argparse
import re
import sys
import time
from pathlib import Path
from tempfile import gettempdir

import psycopg
from floor import cluster_seconds

sys.path.append(str(Path(__file__).resolve().parents[1]))

import servers
from workloads import closebench


def largest_table(args):
    """Its name, and a CSV file of its rows."""
    with closebench.open_duckdb(closebench.reference(args)) as db:
        (table,) = db.execute("SELECT table_name FROM duckdb_tables() ORDER BY estimated_size DESC").fetchone()
        csv = closebench.reference_path(args).with_suffix(".csv")
        if not csv.exists():
            db.execute(f"COPY {table} TO '{csv}' (FORMAT csv, HEADER false)")
    return table, csv


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    servers.add_cluster_options(parser)
    parser.add_argument("--workload", type=Path, default=servers.CLOSEBENCH.parent / "wide")
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--cache", type=Path, default=Path(gettempdir()) / "closebench", help="where references are kept")
    parser.add_argument("statements", nargs="*")
    args = parser.parse_args(namespace=argparse.Namespace(unstored=None))
    table, csv = largest_table(args)
    schema = closebench.statements(args, "schema.sql")

    with servers.ledgerline(args) as cluster, psycopg.connect(cluster.dsn, autocommit=True) as connection:

        def measure(name, action):
            began = time.monotonic()
            cpu_before = cluster_seconds(cluster)
            action()
            wall = time.monotonic() - began
            cpu = cluster_seconds(cluster) - cpu_before
            (size,) = connection.execute(f"SELECT pg_relation_size('{table}')").fetchone()
            print(f"{wall:7.2f} s {cpu:7.2f} cpu s {size / 1e6:7.0f} MB  {name}", flush=True)
            return wall, cpu

        def load():
            with csv.open("rb") as rows, connection.cursor().copy(f"COPY {table} FROM STDIN (FORMAT csv)") as copy:
                while block := rows.read(1 << 20):
                    copy.write(block)

        connection.execute(next(statement for statement in schema if re.search(rf"TABLE\s+{table}\b", statement)))
        wall, cpu = measure("COPY", load)
        size = csv.stat().st_size
        print(f"{size / 1e6:.0f} MB of CSV: {size / 1e6 / wall:.0f} MB/s, {cpu / size * 1e9:.1f} processor ns a byte")
        for statement in args.statements:
            measure(statement, lambda: connection.execute(statement))
        cluster.check_processes()


if __name__ == "__main__":
    main()
