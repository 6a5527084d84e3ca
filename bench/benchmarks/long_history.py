#!/usr/bin/env python3
"""Makes as many commits as 35 days of one each second, with all their history and an archive, and checks the memory caps.

    python bench/benchmarks/long_history.py --days 35

Commits come as fast as they can, so what grows with time, such as the archive's records, stays smaller than in 35 days.
Then the cluster is killed and restarted, the end of each "day" is read from history, and the middle one is restored.
"""

import argparse
import math
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import psycopg

sys.path.append(str(Path(__file__).resolve().parents[1]))

import harness.benchmark  # noqa: F401
from harness.cluster import Cluster
from harness.processes import peak_bytes

COMMITS_A_DAY = 86_400
# One commit in so many is an UPDATE, and the others are INSERTs.
UPDATE_EVERY = 20
DIGEST = "SELECT count(*), sum(id), sum(version) FROM feed"


def commit(dsn: str, numbers: range) -> int:
    """Returns how many rows it inserted."""
    inserted = 0
    with psycopg.connect(dsn, autocommit=True) as session:
        for position, number in enumerate(numbers, 1):
            if position % UPDATE_EVERY:
                inserted += session.execute("INSERT INTO feed VALUES (%s, 0, 'a line of the feed')", [number]).rowcount
            else:
                session.execute("UPDATE feed SET version = version + 1 WHERE id = %s", [number - numbers.step])
    return inserted


def peaks(cluster: Cluster) -> str:
    """Fails if a process has passed its cap."""
    highest = {"segment": 0, "coordinator": 0}
    for process in cluster.processes():
        peak = peak_bytes(process["pid"]) or 0
        assert peak <= process["memory_cap_bytes"], f"{process} peaked at {peak} bytes"
        if process["role"] != "host":
            kind = "coordinator" if process["segment"] is None else "segment"
            highest[kind] = max(highest[kind], peak >> 20)
    return ", ".join(f"{kind} {peak} MiB" for kind, peak in highest.items())


def fill(cluster: Cluster, commits: int, writers: int) -> list[tuple[str, Any]]:
    """Returns the moment and the digest at the end of each day."""
    days = []
    rows = 0
    pids = {process["pid"] for process in cluster.processes()}
    with cluster.connect() as session, ProcessPoolExecutor(writers) as pool:
        session.execute("CREATE TABLE feed (id bigint, version int, note text) DISTRIBUTED BY (id)")
        session.execute("SELECT ledgerline.keep_history('35 days')")
        for first in range(0, commits, COMMITS_A_DAY):
            began = time.monotonic()
            numbers = range(first, min(first + COMMITS_A_DAY, commits))
            rows += sum(pool.map(commit, [cluster.dsn] * writers, [numbers[writer::writers] for writer in range(writers)]))
            rate = len(numbers) / (time.monotonic() - began)
            [digest] = session.execute(DIGEST)
            assert digest[0] == rows
            [[moment, history]] = session.execute("SELECT clock_timestamp()::text, disk_bytes FROM gp_stat_history")
            days.append((moment, digest))
            print(f"day {len(days)}: {rate:.0f} commits/s, history {history / 1e6:.0f} MB, peaks: {peaks(cluster)}", flush=True)
    assert pids <= {process["pid"] for process in cluster.processes()}, "a process was restarted, so its peak is unknown"
    return days


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--days", type=float, default=35)
    parser.add_argument("--writers", type=int, default=32)
    parser.add_argument("--port", type=int, default=11000)
    args = parser.parse_args()
    with TemporaryDirectory(prefix="ledgerline-") as archive:
        with Cluster("--archive", archive, port=args.port) as cluster:
            days = fill(cluster, math.ceil(args.days * COMMITS_A_DAY), args.writers)
            cluster.command("backup", timeout=3600).check_returncode()
            print(f"the archive has {cluster.status()['archive']['gaps']} gaps")
            cluster.signal(cluster.processes())
            began = time.monotonic()
            assert cluster.heal(600)
            print(f"healthy {time.monotonic() - began:.1f} s after every process was killed")
            slowest = 0.0
            with cluster.connect() as session:
                for moment, digest in days:
                    began = time.monotonic()
                    assert session.execute(f"{DIGEST} FOR SYSTEM_TIME AS OF '{moment}'").fetchone() == digest
                    slowest = max(slowest, time.monotonic() - began)
            print(f"the slowest read of a day's end took {slowest:.2f} s, peaks: {peaks(cluster)}")
        with Cluster(port=args.port) as restored, restored.connect() as session:
            moment, digest = days[len(days) // 2]
            began = time.monotonic()
            restored.command("restore", "--from", archive, "--at", moment, timeout=3600).check_returncode()
            assert session.execute(DIGEST).fetchone() == digest
            print(f"the middle day was restored in {time.monotonic() - began:.1f} s, peaks: {peaks(restored)}")


if __name__ == "__main__":
    main()
