#!/usr/bin/env python3
"""What tablets would cost a segment: each would have files of its own, so the same rows would lie in more of them.

    python bench/benchmarks/tablets.py --tablets 1 16

The table has as many files as a segment of 1 TB would in ten years of daily partitions, though they are far smaller.
A feed is a small commit, which leaves a file in each tablet. Partitions stand for those.
"""

import argparse
import os
import sys
from collections.abc import Callable
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))

import harness.benchmark  # noqa: F401
from harness.cluster import Cluster
from harness.processes import peak_bytes

DAYS = 3650
SEGMENT_BYTES = 1 << 40
FILE_BYTES = 48 << 20
ROWS = 4_000_000
FEEDS = 200
FEED_ROWS = 2000
SCANS = 5


def processor_ms(cluster: Cluster, work: Callable[[], object], times: int) -> float:
    """What the copies of segment 0 spend on the work, each time."""
    stats = [Path(f"/proc/{copy['pid']}/stat") for copy in cluster.processes(segment=0)]

    def ticks() -> int:
        return sum(int(field) for stat in stats for field in stat.read_text().rpartition(")")[2].split()[11:13])

    before = ticks()
    for _ in range(times):
        work()
    return 1000 * (ticks() - before) / os.sysconf("SC_CLK_TCK") / times


def measure(tablets: int, port: int) -> None:
    files = DAYS * tablets * -(-SEGMENT_BYTES // (DAYS * tablets * FILE_BYTES))
    with Cluster(hosts=2, segments_per_host=1, port=port) as cluster, cluster.connect() as session:
        session.execute(f"CREATE TABLE feed (k int, tablet int, memo text) DISTRIBUTED BY (k) PARTITION BY RANGE (tablet) (START (0) END ({tablets}) EVERY (1))")
        feed = f"INSERT INTO feed SELECT n, n % {tablets}, md5(n::text) FROM generate_series(1, {2 * FEED_ROWS}) n"
        feed_ms = processor_ms(cluster, lambda: session.execute(feed), FEEDS)

        session.execute(f"CREATE TABLE t (k int, day int, a int, b int) DISTRIBUTED BY (k) PARTITION BY RANGE (day) (START (0) END ({DAYS}) EVERY (1))")
        # Each load leaves a file in each partition, which counts as full and so is not merged.
        session.execute("SET ledgerline.file_rows = 1")
        day_rows = 2 * ROWS // files
        for _ in range(files // DAYS):
            session.execute(f"INSERT INTO t SELECT n, day, n % 1000, n % 77 FROM generate_series(0, {DAYS - 1}) day, generate_series(1, {day_rows}) n ORDER BY day")
        scan_ms = processor_ms(cluster, lambda: session.execute("SELECT sum(a * b) FROM t"), SCANS)
        [primary] = cluster.processes(segment=0, role="primary")
        print(f"{tablets:8}{files:9}{(peak_bytes(primary['pid']) or 0) >> 20:10}{scan_ms:9.0f}{feed_ms:9.1f}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--tablets", type=int, nargs="+", default=[1, 16], help="on each segment")
    parser.add_argument("--port", type=int, default=11000)
    args = parser.parse_args()
    print(" tablets    files  peak MiB  scan ms  feed ms")
    for tablets in args.tablets:
        measure(tablets, args.port)


if __name__ == "__main__":
    main()
