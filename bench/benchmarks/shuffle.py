#!/usr/bin/env python3
"""Prints the processor time that the joins of shuffle.sql take on 8 segments and on 32, with the same rows, and the ratio of the two.

Each query runs alone, and its figure is the median of several runs after a first. Both clusters must give the same answers.
"""

import argparse
import re
import statistics
import sys
from pathlib import Path
from string import Template

sys.path.append(str(Path(__file__).resolve().parents[1]))

import harness.benchmark  # noqa: F401
from harness.cluster import RELEASE_BUILD, Cluster
from harness.processes import processor_seconds

SHAPES = [(4, 2), (8, 4)]


def measure(cluster: Cluster, queries: dict[str, str], args: argparse.Namespace) -> dict[str, tuple[float, object]]:
    """Returns each query's processor seconds and its answer."""
    pids = [process["pid"] for process in cluster.processes()]
    found: dict[str, tuple[float, object]] = {}
    with cluster.connect() as connection:
        connection.execute(queries["setup"].encode())
        connection.execute(f"SET ledgerline.disabled_rules = '{args.disable}'".encode())
        for name in args.names or [name for name in queries if name != "setup"]:
            seconds, answers = [], []
            for _ in range(1 + args.runs):
                before = processor_seconds(pids)
                answers.append(connection.execute(queries[name].encode()).fetchall())
                seconds.append(processor_seconds(pids) - before)
            assert all(answer == answers[0] for answer in answers), f"{name} gave different answers"
            found[name] = (statistics.median(seconds[1:]), answers[0])
    return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the queries to run; by default all")
    parser.add_argument("--binary", default=RELEASE_BUILD)
    parser.add_argument("--rows", type=int, default=48_000_000, help="a million take about 130 MB of disk")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--disable", default="", help="rules to switch off")
    args = parser.parse_intermixed_args()
    text = Template(Path(__file__).with_suffix(".sql").read_text()).substitute(rows=args.rows)
    parts = re.split(r"^-- name: (\w+)\n", text, flags=re.MULTILINE)
    queries = dict(zip(parts[1::2], parts[2::2]))
    results = []
    for hosts, segments_per_host in SHAPES:
        with Cluster(hosts=hosts, segments_per_host=segments_per_host, program=args.binary) as cluster:
            results.append(measure(cluster, queries, args))
    small, large = results
    assert all(small[name][1] == large[name][1] for name in small), "the two clusters gave different answers"
    lines = [(name, small[name][0], large[name][0]) for name in small]
    lines.append(("all", sum(line[1] for line in lines), sum(line[2] for line in lines)))
    print(f"{'processor seconds':18}{'8':>8}{'32':>8}{'ratio':>8}")
    for name, few, many in lines:
        print(f"{name:18}{few:8.2f}{many:8.2f}{many / few:8.2f}")


if __name__ == "__main__":
    main()
