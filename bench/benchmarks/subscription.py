#!/usr/bin/env python3
"""How far a subscription lags behind a PostgreSQL that makes so many changes a second. The target is 50,000, within 10 s.

    bench/benchmarks/subscription.py                            # half by pgbench's transactions of four changes, half by updates of 1,000 rows
    bench/benchmarks/subscription.py --bulk 0                   # only pgbench's
    bench/benchmarks/subscription.py --changes 150000 --bulk 1

The lag is the age of the newest of pgbench's transactions that a reader sees. Each snapshot's balances must add up, and the tables must be equal at the end.
"""

import argparse
import re
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

sys.path.append(str(Path(__file__).resolve().parents[1]))

import servers
import harness.benchmark  # noqa: F401
from harness import bank
from harness.postgres import Server, server
from harness.processes import wait_for

BULK_ROWS = 1000
CHANGES_PER_TRANSFER = 4
# Without any transfers there would be nothing to tell the lag by.
MIN_TRANSFERS = 50
LAG = "SELECT extract(epoch FROM clock_timestamp() - max(mtime)::timestamptz)::float8 FROM pgbench_history"


def write(source: Server, args: argparse.Namespace, rate: float, clients: int, script: str | None) -> int:
    """Returns how many transactions committed."""
    if not rate:
        return 0
    options = ["-n", "-M", "prepared", "--max-tries", 10, "-c", clients, "-j", 2, "-R", rate, "-T", args.seconds]
    done = source.pgbench(*options, script=script)
    done.check_returncode()
    return int(re.findall(r"actually processed: (\d+)", done.stdout)[0])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    servers.add_cluster_options(parser)
    parser.add_argument("--scale", type=int, default=20, help="in 100,000 accounts")
    parser.add_argument("--changes", type=int, default=50_000, help="a second")
    parser.add_argument("--bulk", type=float, default=0.5, help="the share of them that bulk updates make")
    parser.add_argument("--seconds", type=int, default=60)
    args = parser.parse_args()
    settings = ["wal_level=logical", "shared_buffers=1GB", "max_wal_size=1GB", "full_page_writes=off"]
    with server(*settings) as source, servers.ledgerline(args) as cluster, psycopg.connect(cluster.dsn, autocommit=True) as here:
        bank.subscribe(source, cluster.dsn, args.scale)
        began = time.monotonic()
        assert wait_for(lambda: here.execute("SELECT state FROM pg_stat_subscription").fetchone() == ("following",), 3600, every=0.05)
        print(f"copied {args.scale * 100_000:,} rows in {time.monotonic() - began:.1f} s")
        lags = []
        with ThreadPoolExecutor() as pool:
            transfer_rate = max(MIN_TRANSFERS, args.changes * (1 - args.bulk) / CHANGES_PER_TRANSFER)
            transfers = pool.submit(write, source, args, transfer_rate, 8, None)
            updates = pool.submit(write, source, args, args.changes * args.bulk / BULK_ROWS, 2, bank.bulk_update(args.scale * 100_000, BULK_ROWS))
            while not transfers.done():
                lags += [lag for (lag,) in here.execute(LAG) if lag is not None]
                [(_, *sums)] = here.execute(bank.BOOKS)
                assert len(set(sums)) == 1, f"the balances do not add up: {sums}"
                time.sleep(0.3)
        changes = transfers.result() * CHANGES_PER_TRANSFER + updates.result() * BULK_ROWS
        print(f"{changes / args.seconds:,.0f} changes a second; lag {statistics.median(lags):.1f} s in the median, and {max(lags):.1f} s at worst")
        expected = bank.digests(source.dsn)
        assert wait_for(lambda: bank.digests(cluster.dsn) == expected, 600, every=1), "the tables differ"
        print(f"the tables are equal, and the balances added up in {len(lags)} snapshots")


if __name__ == "__main__":
    main()
