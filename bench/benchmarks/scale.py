#!/usr/bin/env python3
"""How well the close scales with hosts, modelled on one machine whose cores serve every cluster in turn.

Each host holds the same number of rows, so a cluster with eight times the hosts has eight times the work in each query.
Its efficiency is its queries an hour, times its hosts, as a share of the same product for the first cluster.

The defaults want 32 cores and 128 GB. For 8 cores and 32 GB, pass `--rows-per-host 2500000`. With very few rows, what is
left is the fixed cost of a query on each segment. Bytes, messages and task switches are the whole machine's, so it must
have nothing else to do. Builds nothing. Options that are not listed here go to closebench.py.
"""

import argparse
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))

import psycopg
import servers
from workloads.closebench import Query

TICKS_A_SECOND = os.sysconf("SC_CLK_TCK")
# After a run, processes give their memory back within this time.
SETTLING_SECONDS = 6
IDLE_SECONDS = 4
COMMITS = 30
HEADING = f"{'an hour':>9}{'user ms':>9}{'kernel':>8}{'leader':>8}{'MB':>8}{'messages':>10}{'switches':>10}{'busy':>6}"


def counters(cluster):
    """Everything that is counted, so far. A message is a TCP segment that carries data."""
    counts = Counter(seconds=time.monotonic())
    for process in cluster.processes:
        fields = Path(f"/proc/{process['pid']}/stat").read_text().rpartition(")")[2].split()
        user = int(fields[11]) / TICKS_A_SECOND
        kernel = int(fields[12]) / TICKS_A_SECOND
        counts.update(user=user, kernel=kernel, leader=(user + kernel) * (process["role"] == "coordinator"))
    names, values = (line.split() for line in re.findall(r"(?m)^TcpExt: (.*)", Path("/proc/net/netstat").read_text()))
    counts["messages"] = int(values[names.index("TCPOrigDataSent")])
    counts["bytes"] = int(re.search(r"\blo: *(\d+)", Path("/proc/net/dev").read_text())[1])
    counts["switches"] = int(re.search(r"ctxt (\d+)", Path("/proc/stat").read_text())[1])
    return counts


def spent_since(before, cluster, leader_idling=0):
    """The leader's time is given less `leader_idling` for each second. The other figures include what idling costs."""
    spent = {name: count - before[name] for name, count in counters(cluster).items()}
    return spent | {"leader": spent["leader"] - leader_idling * spent["seconds"]}


def print_row(label, spent, count):
    """Prints the cost of one of `count` things that were done in `spent`."""
    each = {name: total / count for name, total in spent.items()}
    busy = (spent["user"] + spent["kernel"]) / spent["seconds"] / len(os.sched_getaffinity(0))
    print(
        f"{label:28}{3600 / each['seconds']:9.0f}{each['user'] * 1e3:9.1f}{each['kernel'] * 1e3:8.1f}{each['leader'] * 1e3:8.1f}"
        f"{each['bytes'] / 1e6:8.1f}{each['messages']:10.0f}{each['switches']:10.0f}{busy:6.0%}",
        flush=True,
    )


class Size:
    """One size of cluster, with its data."""

    def __init__(self, args, rest, hosts, folder):
        self.args = argparse.Namespace(**vars(args) | {"hosts": hosts, "dir": folder / f"{args.workload.name}-{hosts}"})
        self.hosts = int(hosts)
        rows = str(self.hosts * args.rows_per_host)
        self.closebench = [sys.executable, servers.CLOSEBENCH, "--workload", args.workload, "--rows", rows, *rest]
        # Every size's run lasts about as long, so that the few long queries at its end weigh the same.
        self.decks = args.decks * max(map(int, args.hosts.split(","))) // self.hosts
        self.rates = []
        self.answers = []
        self.caps_held = True
        self.leader_idling = 0
        self.idling = 0
        # By the name and weight of each query that was run by itself: its processor seconds on a segment, in each repeat.
        self.costs = defaultdict(list)

    def run(self, scratch):
        is_loaded = self.args.dir.exists()
        with servers.ledgerline(self.args) as cluster:
            if not is_loaded:
                subprocess.run([*self.closebench, "--dsn", cluster.dsn, "--via", "sql", "load"], check=True)
            while not cluster.status()["healthy"]:
                time.sleep(0.5)
            cluster.processes = cluster.status()["processes"]
            record = scratch / "record.jsonl"
            # Segments connect to each other, and read their files' footers, when they first need to.
            self.close(cluster, record, "--each-once", "--decks", "1", "--read-only")
            print(f"{f'{self.hosts} hosts':28}{HEADING}")
            time.sleep(SETTLING_SECONDS)
            before = counters(cluster)
            time.sleep(IDLE_SECONDS)
            idle = spent_since(before, cluster)
            self.leader_idling = idle["leader"] / idle["seconds"]
            self.idling = (idle["user"] + idle["kernel"]) / idle["seconds"]
            print_row("a host's idle second", idle, idle["seconds"] * self.hosts)
            spent, queries = self.close(cluster, record, "--decks", str(self.decks))
            print_row("a query of the close", spent, queries)
            self.rates.append(queries * 3600 / spent["seconds"])
            self.answers.append(record.read_text())
            if self.args.each:
                self.each_query(cluster, record)
            self.commits(cluster)
            self.caps_held &= cluster.check_processes()

    def close(self, cluster, record, *options):
        """Returns what a run cost, and how many queries it answered."""
        before = counters(cluster)
        subprocess.run([*self.closebench, *options, "--dsn", cluster.dsn, "--record", record, "run"], check=True)
        spent = spent_since(before, cluster, self.leader_idling)
        answers = [answer for answer in map(json.loads, record.open()) if "sql" in answer]
        for answer in answers:
            if "error" in answer:
                print(f"{answer['name']} failed: {answer['error']}")
        return spent | {"elapsed": spent["seconds"], "seconds": max(answer["ended"] for answer in answers)}, sum("rows" in answer for answer in answers)

    def each_query(self, cluster, record):
        for query in map(Query.read, sorted((self.args.workload / "queries").glob("*.sql"))):
            decks = str(self.args.each * self.decks // self.args.decks)
            spent, count = self.close(cluster, record, "--only", f" {query.name}$", "--decks", decks, "--read-only")
            print_row(f"  {query.weight:2} {query.name}", spent, count)
            busy = spent["user"] + spent["kernel"] - self.idling * spent["elapsed"]
            self.costs[query.name, query.weight].append(busy / count / self.hosts / int(self.args.segments_per_host))

    def commits(self, cluster):
        rows = 30 * self.hosts * int(self.args.segments_per_host)
        with psycopg.connect(cluster.dsn, autocommit=True) as connection:
            connection.execute("DROP TABLE IF EXISTS everywhere")
            connection.execute(f"CREATE TABLE everywhere AS SELECT id, 0 AS round FROM generate_series(1, {rows}) g(id) DISTRIBUTED BY (id)")
            for label, condition in [("a commit on one segment", "id = 1"), ("a commit on every segment", "true")]:
                before = counters(cluster)
                for _ in range(COMMITS):
                    connection.execute(f"UPDATE everywhere SET round = round + 1 WHERE {condition}")
                print_row(label, spent_since(before, cluster, self.leader_idling), COMMITS)
            connection.execute("DROP TABLE everywhere")

    def answers_are_right(self, scratch):
        record = scratch / "all.jsonl"
        record.write_text("".join(self.answers))
        check = subprocess.run([*self.closebench, "--record", record, "check"], stdout=subprocess.PIPE, text=True)
        print(f"{self.hosts} hosts:", *re.findall(r".*(?:wrong|WRONG|failed).*", check.stdout))
        return check.returncode == 0


def compare_costs(sizes):
    """Prints what each query costs a segment at each size, less idling. With perfect scaling the columns would be equal."""
    print(f"{'ms on a segment':23}" + "".join(f"{size.hosts:7}" for size in sizes))
    means = Counter()
    total_weight = sum(weight for _, weight in sizes[0].costs)
    for name, weight in sizes[0].costs:
        costs = {size: statistics.median(size.costs[name, weight]) * 1e3 for size in sizes}
        print(f"{weight:2} {name:20}" + "".join(f"{cost:7.1f}" for cost in costs.values()))
        means.update({size: cost * weight / total_weight for size, cost in costs.items()})
    print(f"{'the mean, by weight':23}" + "".join(f"{mean:7.1f}" for mean in means.values()))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False)
    servers.add_cluster_options(parser)
    parser.set_defaults(hosts="6,48", segments_per_host="4")
    parser.add_argument("--workload", type=Path, default=servers.CLOSEBENCH.parent / "kestrel")
    parser.add_argument("--rows-per-host", type=int, default=10_000_000)
    parser.add_argument("--decks", type=int, default=3, help="for the largest cluster; smaller ones get more")
    parser.add_argument("--repeats", type=int, default=3, help="the sizes take turns")
    parser.add_argument("--each", type=int, metavar="DECKS", help="also run each query by itself, as often as so many decks of the largest cluster hold it")
    parser.add_argument("--no-check", action="store_true", help="do not compare the answers with DuckDB's")
    args, rest = parser.parse_known_args()

    with tempfile.TemporaryDirectory(prefix="ledgerline-scale-") as scratch:
        scratch = Path(scratch)
        sizes = [Size(args, rest, hosts, Path(args.dir or scratch)) for hosts in args.hosts.split(",")]
        for _ in range(args.repeats):
            for size in sizes:
                size.run(scratch)
        are_right = [args.no_check or size.answers_are_right(scratch) for size in sizes]
    if args.each:
        compare_costs(sizes)
    first = statistics.median(sizes[0].rates) * sizes[0].hosts
    for size in sizes:
        rate = statistics.median(size.rates)
        runs = ", ".join(f"{rate:.0f}" for rate in size.rates)
        print(f"{size.hosts} hosts: {rate:.0f} queries an hour ({runs}), efficiency {rate * size.hosts / first:.0%}")
    sys.exit(not all(are_right) or not all(size.caps_held for size in sizes))


if __name__ == "__main__":
    main()
