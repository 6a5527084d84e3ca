#!/usr/bin/env python3
"""What must hold of a cluster with many segments, checked on a running one that `closebench.py load` has filled.

  skew     a join on the skewed key, forced to redistribute, gives no segment more than twice its share
  shuffle  a redistribution reaches every segment, and more queries and motions take no more sockets, threads or buffers
  one_key  a query on one key is sent to one segment, and costs a few messages
  commit   a transaction that writes on every segment is seen whole or not at all
  costs    checks nothing: prints the messages, bytes and processor time of each query of the close

Processes are watched through /proc and `ss`, so on separate machines those figures are of the machine that runs this.
"""

import argparse
import json
import os
import random
import re
import socket
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from pathlib import Path

import psycopg

sys.path.append(str(Path(__file__).resolve().parents[1]))

import servers
from workloads.closebench import Query

QUERIES = servers.CLOSEBENCH.with_name("kestrel") / "queries"
REDISTRIBUTE = {"broadcast": "off", "early_aggregation": "off", "runtime_filters": "off"}
# Each of two legs has 2 MiB at its receiving end and up to 4 at the other, besides the batches on their way in.
MAX_MOTION_KB = 12 << 10
# The plan, the rows, the report and perhaps a cancellation; and the leader's round of the standbys.
MAX_ONE_KEY_MESSAGES = 12


class Machine:
    """The cluster's processes on this machine."""

    def __init__(self, args):
        status = json.loads(subprocess.check_output([args.ledgerline, "status", "--dir", args.dir, "--json"]))
        self.dsn = status["dsn"]
        # Separate machines are taken to be named as their hosts are. Otherwise this one plays them all.
        here = [process for process in status["processes"] if process["host"] == socket.gethostname()] or status["processes"]
        self.roles = {process["pid"]: process["role"] for process in here if process["pid"]}
        # `ss` now and then misses a socket, so each is remembered as it was last seen.
        self.traffic = {}

    def holdings(self):
        """The most that any primary has of each."""
        primaries = [pid for pid, role in self.roles.items() if role == "primary"]
        return {"sockets": max(map(sockets, primaries)), "threads": max(map(query_threads, primaries))}

    def counters(self):
        """So far, in all and for the coordinator alone. A message is a TCP segment that carries data."""
        for line in subprocess.check_output(["ss", "-tinpHO"], text=True).splitlines():
            if (owner := re.search(r"pid=(\d+)", line)) and (role := self.roles.get(int(owner[1]))):
                found = re.findall(r"(bytes_sent|data_segs_out|data_segs_in):(\d+)", line)
                self.traffic[role, *line.split()[3:5]] = Counter({name: int(count) for name, count in found})
        counts = Counter(seconds=time.monotonic())
        for (role, *_), sent in self.traffic.items():
            counts.update({"messages": sent["data_segs_out"], "kB": sent["bytes_sent"] / 1000})
            counts["coordinator messages"] += (sent["data_segs_out"] + sent["data_segs_in"]) * (role == "coordinator")
        for pid, role in self.roles.items():
            ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
            spent = sum(map(int, ticks)) * 1000 / os.sysconf("SC_CLK_TCK")
            counts.update({"cpu ms": spent, "coordinator cpu ms": spent * (role == "coordinator")})
        return counts

    def spent_on(self, work):
        before = self.counters()
        work()
        after = self.counters()
        return {name: after[name] - before[name] for name in after}

    def meter(self):
        """Returns a function that gives the cost of one of so many runs of some work, less what idling costs."""
        idle = self.spent_on(lambda: time.sleep(5))
        idle = {name: spent / idle["seconds"] for name, spent in idle.items()}
        print(f"idle, each second: {figures(idle)}")

        def cost(work, runs):
            spent = self.spent_on(work)
            return {name: (spent[name] - idle[name] * spent["seconds"]) / runs for name in spent}

        return cost


def count_in(folder, is_wanted):
    count = 0
    for entry in os.scandir(folder):
        with suppress(OSError):
            count += is_wanted(entry.path)
    return count


def sockets(pid):
    return count_in(f"/proc/{pid}/fd", lambda fd: os.readlink(fd).startswith("socket:"))


def query_threads(pid):
    """Others come and go with the disk's work."""
    return count_in(f"/proc/{pid}/task", lambda task: Path(task, "comm").read_text() == "worker\n")


def figures(cost):
    return ", ".join(f"{cost[name]:.{0 if cost[name] > 100 else 1}f} {name}" for name in cost if name != "seconds")


def connect(args, **switches):
    switches = {"reuse": "off"} | switches
    options = [os.environ.get("PGOPTIONS", ""), *(f"-c ledgerline.{name}={value}" for name, value in switches.items())]
    return psycopg.connect(args.dsn, autocommit=True, prepare_threshold=None, options=" ".join(options))


def analyze(connection, sql):
    return "\n".join(line for (line,) in connection.execute(f"EXPLAIN ANALYZE {sql}"))


def actuals(plan, heading):
    """The Actual line of each node with this heading."""
    return re.findall(rf"{heading}.*?Actual: ([^\n]*)", plan, re.S)


def busiest(actual):
    mean, most = map(int, re.search(r"rows avg (\d+) max (\d+)", actual).groups())
    return most / mean


def at_once(args, statements, clients, **switches):
    def client(share):
        with connect(args, **switches) as connection:
            return [connection.execute(sql).fetchall() for sql in share]

    with ThreadPoolExecutor(clients) as pool:
        return [rows for answers in pool.map(client, [statements[i::clients] for i in range(clients)]) for rows in answers]


def skew(args, machine):
    sql = "SELECT p.tier, count(*) FROM shipment_event e JOIN shipper p USING (shipper_id) GROUP BY p.tier"
    shares = {}
    for hot_keys in ["on", "off"]:
        with connect(args, **REDISTRIBUTE, hot_keys=hot_keys) as connection:
            plan = analyze(connection, sql)
        assert "Redistribute Motion" in plan, plan
        shares[hot_keys] = busiest(actuals(plan, "Hash Join")[0])
    print(f"the busiest segment joined {shares['on']:.2f} times its share; by a plain hash, {shares['off']:.1f} times")
    return shares["on"] <= 2


def shuffle(args, machine):
    def joining(times):
        joins = "".join(f" JOIN shipment s{i} ON s{i}.tracking_no + {i} = s0.tracking_no + {i} AND s{i}.shipment_id + 0 = s0.shipment_id + 0" for i in range(1, times + 1))
        return f"SELECT count(*), sum(s0.weight_kg) FROM shipment s0{joins}"

    with connect(args, **REDISTRIBUTE) as connection:
        expected = connection.execute("SELECT count(*), sum(weight_kg) FROM shipment").fetchall()
        plans = [analyze(connection, joining(times)) for times in (1, 3)]
    n, motions = args.segments, [actuals(plan, f"Redistribute Motion {args.segments}:{args.segments} ") for plan in plans]
    most_kb = max(int(kb) for actual in motions[0] + motions[1] for kb in re.findall(r"peak memory (\d+) kB", actual))
    unevenness = max(map(busiest, motions[0]))
    print(f"{len(motions[0])} and {len(motions[1])} motions of {n} x {n} streams; busiest receiver {unevenness:.2f} of the mean; most buffered {most_kb} kB")

    # Connections are made when they are first needed, and queries that overlap pick their heads at random. So many leave out none.
    at_once(args, ["SELECT count(*) FROM lane"] * 20 * n, 4)
    before, during, began = machine.holdings(), Counter(), time.monotonic()
    with ThreadPoolExecutor(1) as pool:
        answers = pool.submit(at_once, args, [joining(3)] * args.clients, args.clients, **REDISTRIBUTE)
        while not during or wait([answers], timeout=0.5).not_done:
            during |= Counter(machine.holdings())
    is_right = all(rows == expected for rows in answers.result())
    print(f"a primary had {before} before, and {dict(during)} with {args.clients} such queries at once ({time.monotonic() - began:.1f} s)")
    return is_right and unevenness < 2 and most_kb <= MAX_MOTION_KB and all(during[name] <= before[name] for name in before)


def one_key(args, machine):
    query, rng = Query.read(QUERIES / "track_shipment.sql"), random.Random(1)
    statements = [query.draw(rng, args.rows) for _ in range(5000)]
    with connect(args) as connection:
        plan = analyze(connection, statements[0])
    at_once(args, statements[:1000], 4)
    cost = machine.meter()(lambda: at_once(args, statements, 4), len(statements))
    print(f"each query: {figures(cost)}")
    return re.findall(r"Motion (\d+:\d+)", plan) == ["1:1"] and cost["messages"] <= MAX_ONE_KEY_MESSAGES


def commit(args, machine):
    rows, rounds, waits = 30 * args.segments, 20, []
    with connect(args) as writer, connect(args) as reader, ThreadPoolExecutor(1) as pool:
        writer.execute("DROP TABLE IF EXISTS everywhere")
        writer.execute(f"CREATE TABLE everywhere AS SELECT id, 0 AS round FROM generate_series(1, {rows}) AS g(id) DISTRIBUTED BY (id)")

        def write():
            for _ in range(rounds):
                with writer.transaction():
                    writer.execute("UPDATE everywhere SET round = round + 1")
                    began = time.monotonic()
                waits.append(time.monotonic() - began)

        look = lambda: reader.execute("SELECT round, count(*), count(DISTINCT gp_segment_id) FROM everywhere GROUP BY round").fetchall()
        writing, seen = pool.submit(write), []
        while not writing.done():
            seen.append(look())
        writing.result()
        last = look()
        writer.execute("DROP TABLE everywhere")
    torn = sum([row[1:] for row in snapshot] != [(rows, args.segments)] for snapshot in seen)
    print(f"{rounds} commits on {args.segments} segments: median {sorted(waits)[rounds // 2] * 1000:.0f} ms, slowest {max(waits) * 1000:.0f} ms; {torn} of {len(seen)} snapshots torn")
    return not torn and last == [(rounds, rows, args.segments)]


def costs(args, machine):
    cost_of, deck = machine.meter(), Counter()
    queries = [query for query in map(Query.read, sorted(QUERIES.glob("*.sql"))) if re.search(args.only, query.name)]
    for query in queries:
        rng = random.Random(1)
        statements = [query.draw(rng, args.rows) for _ in range(4 * query.weight)]
        cost = cost_of(lambda: at_once(args, statements, 4), len(statements))
        print(f"{query.name:22}{figures(cost)}", flush=True)
        deck.update({name: spent * query.weight / sum(each.weight for each in queries) for name, spent in cost.items()})
    print(f"{'mean of the deck':22}{figures(deck)}")
    return True


def main():
    checks = {check.__name__: check for check in [skew, shuffle, one_key, commit]}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("steps", nargs="*", help="by default, all but costs")
    parser.add_argument("--dir", required=True, help="the folder of the cluster, or of the host on this machine")
    parser.add_argument("--dsn", help="by default, the one that `ledgerline status` gives")
    parser.add_argument("--ledgerline", default=servers.RELEASE_BUILD, help="the program")
    parser.add_argument("--clients", type=int, default=12, help="how many run shuffles at once")
    parser.add_argument("--only", default="", help="a pattern for the names of the queries whose costs are wanted")
    args = parser.parse_args()
    machine = Machine(args)
    args.dsn = args.dsn or machine.dsn
    with connect(args) as connection:
        [(args.rows,)] = connection.execute("SELECT count(*) FROM shipment_event")
        args.segments = int(re.search(r"Gather Motion (\d+):1 ", analyze(connection, "SELECT * FROM lane LIMIT 1"))[1])
    failed = []
    for step in args.steps or checks:
        print(f"== {step}", flush=True)
        if not {**checks, "costs": costs}[step](args, machine):
            failed.append(step)
    print(f"FAILED: {', '.join(failed)}" if failed else f"all held on {args.segments} segments")
    sys.exit(bool(failed))


if __name__ == "__main__":
    main()
