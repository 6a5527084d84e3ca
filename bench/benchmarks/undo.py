#!/usr/bin/env python3
"""Times CLONE and UNDROP of a large table, and measures what history costs small commits. Every answer is checked."""

import argparse
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1]))

import harness.benchmark  # noqa: F401
from harness.cluster import BINARY, Cluster

WRITERS = 8
# Long enough for every copy to have retired the last commit.
RETIREMENT_SECONDS = 8

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--ledgerline", default=BINARY, type=os.path.abspath)
parser.add_argument("--rows", type=int, default=100_000_000)
parser.add_argument("--commits", type=int, default=4000, help="in each of four rounds")
args = parser.parse_args()


def timed(db: Any, sql: str) -> Any:
    began = time.monotonic()
    cursor = db.execute(sql)
    print(f"{time.monotonic() - began:8.3f} s  {sql}", flush=True)
    return cursor


def segment_seconds(cluster: Cluster) -> float:
    copies = [process for process in cluster.status()["processes"] if process["segment"] is not None]
    fields = [Path(f"/proc/{copy['pid']}/stat").read_text().rpartition(")")[2].split() for copy in copies]
    return sum(int(field[11]) + int(field[12]) for field in fields) / os.sysconf("SC_CLK_TCK")


def commit_rows(cluster: Cluster, writer: int) -> None:
    with cluster.connect() as db:
        for number in range(args.commits // WRITERS):
            db.execute(f"INSERT INTO feed VALUES ({number * WRITERS + writer}, 'a line of the feed')")


with Cluster(hosts=4, segments_per_host=1, program=args.ledgerline) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE feed (id int, note text) DISTRIBUTED BY (id)")
    for number, keep in enumerate(["0", "7 days", "0", "7 days"]):
        db.execute(f"SELECT ledgerline.keep_history('{keep}')")
        [[moment]] = db.execute("SELECT clock_timestamp()")
        before = segment_seconds(cluster)
        began = time.monotonic()
        with ThreadPoolExecutor(WRITERS) as threads:
            list(threads.map(lambda writer: commit_rows(cluster, writer), range(WRITERS)))
        rate = args.commits / (time.monotonic() - began)
        time.sleep(RETIREMENT_SECONDS)
        cost = 1000 * (segment_seconds(cluster) - before) / args.commits
        [[held, peak]] = db.execute("SELECT sum(history_bytes), max(peak_memory_bytes) FROM gp_segment_configuration WHERE content >= 0")
        print(f"keeping {keep}: {rate:.0f} commits/s, {cost:.2f} ms of the segments' processors and {held / args.commits:.0f} bytes of history each, peak {peak >> 20} MiB")
        if keep != "0":
            assert timed(db, f"SELECT count(*) FROM feed FOR SYSTEM_TIME AS OF '{moment}'").fetchone() == (number * args.commits,)

    timed(db, f"CREATE TABLE big AS SELECT n, n % 1000 AS amount FROM generate_series(1, {args.rows}) n DISTRIBUTED BY (n)")
    expected = timed(db, "SELECT count(*), sum(n), sum(amount) FROM big").fetchall()
    timed(db, "CREATE TABLE twin CLONE big")
    db.execute("DROP TABLE big")
    time.sleep(RETIREMENT_SECONDS)
    timed(db, "UNDROP TABLE big")
    for table in ["twin", "big"]:
        assert timed(db, f"SELECT count(*), sum(n), sum(amount) FROM {table}").fetchall() == expected
