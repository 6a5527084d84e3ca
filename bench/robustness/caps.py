#!/usr/bin/env python3
"""Sets each hog of attacks/hogs.py on a cluster, alone and then many at once, beside a client that asks for little.

With --generated, the hogs are instead made up by attacks/gluttons.py, and each client of a trial has a different one.

It passes if no process died or passed its cap, each hog ended as it may, every query of the neighbour succeeded,
and no spill file was left open.
"""

import argparse
import itertools
import os
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import psycopg

sys.path.append(str(Path(__file__).resolve().parents[1]))

import servers
from attacks import gluttons, hogs

NEIGHBOUR = """SELECT s.industry, count(DISTINCT p.lane_id) FROM shipment p JOIN shipper s USING (shipper_id)
    WHERE p.shipment_id < %s GROUP BY 1 ORDER BY 2"""


def be_a_neighbour(dsn, over):
    """Returns its errors, and the longest that it waited."""
    errors, slowest = [], 0
    while not over.wait(0.05):
        started = time.monotonic()
        try:
            with psycopg.connect(dsn, autocommit=True) as connection:
                connection.execute(NEIGHBOUR, [50_000], prepare=True)
        except psycopg.Error as error:
            errors.append(f"{error.sqlstate} {error.diag.message_detail or error}")
        slowest = max(slowest, time.monotonic() - started)
    return errors, slowest


def open_spill_files(processes):
    count = 0
    for descriptor in (each for process in processes for each in Path(f"/proc/{process['pid']}/fd").glob("*")):
        with suppress(OSError):
            count += "/spill/" in os.readlink(descriptor)
    return count


def trial(cluster, name, clients, attempt):
    """`attempt` takes the number of a client, and returns how it ended and whether that is allowed."""
    processes = [process for process in cluster.status()["processes"] if process["pid"]]
    for process in processes:
        # Makes the peak start again from the present size.
        Path(f"/proc/{process['pid']}/clear_refs").write_text("5")
    panics = len(cluster.panics())
    over, started = threading.Event(), time.monotonic()
    with ThreadPoolExecutor(clients + 1) as pool:
        neighbour = pool.submit(be_a_neighbour, cluster.dsn, over)
        try:
            outcomes = list(pool.map(attempt, range(clients)))
        finally:
            over.set()
    seconds, (errors, slowest) = time.monotonic() - started, neighbour.result()
    peaks = [(process, servers.peak_bytes(process["pid"])) for process in processes]
    faults = [f"the neighbour failed {len(errors)} times: {errors[0]}"] if errors else []
    faults += [f"a hog ended badly: {ending}" for ending in {ending for ending, is_allowed in outcomes if not is_allowed}]
    faults += ["a process died"] * any(peak is None for _, peak in peaks)
    faults += [f"a panic: {panic}" for panic in cluster.panics()[panics:][:1]]
    faults += ["over a cap"] * any((peak or 0) > process["memory_cap_bytes"] for process, peak in peaks)
    deadline = time.monotonic() + 10
    # A process tries its spill disk now and then, so a second look could find that file.
    while (left := open_spill_files(processes)) and time.monotonic() < deadline:
        time.sleep(0.1)
    faults += ["spill files were left"] * bool(left)
    primary, mirror, coordinator = (max(peak or 0 for p, peak in peaks if p["role"] == role) >> 20 for role in ("primary", "mirror", "coordinator"))
    endings = ", ".join(f"{count} {ending}" for ending, count in Counter(ending for ending, _ in outcomes).most_common(3))
    print(f"{name:18} x{clients:<3} {seconds:5.1f} s  primary {primary:4} MiB  mirror {mirror:4} MiB  coordinator {coordinator:4} MiB  neighbour {slowest:4.1f} s  {endings}", end="")
    print("".join(f"  FAULT: {fault}" for fault in faults), flush=True)
    return not faults


def generated_trials(cluster, args):
    gluttons.set_up(cluster.dsn)
    seed, counts = args.seed, itertools.cycle(map(int, args.clients.split(",")))
    while seed < args.seed + args.generated:
        clients = next(counts)
        yield trial(cluster, f"seeds {seed}+", clients, lambda client: gluttons.attempt(cluster.dsn, seed + client, args.patience))
        seed += clients


def listed_trials(cluster, args):
    for name, clients in itertools.product(args.hogs, args.clients.split(",")):
        yield trial(cluster, name, int(clients), lambda _: hogs.attempt(cluster.dsn, name))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    servers.add_cluster_options(parser)
    parser.add_argument("--rows", default="2000000", help="how many events to load")
    parser.add_argument("--clients", default="1,40", help="how many copies of each hog run at once, in turn")
    parser.add_argument("--generated", type=int, help="how many hogs to make up")
    parser.add_argument("--seed", type=int, default=0, help="that of the first")
    parser.add_argument("--patience", type=int, default=10, help="the seconds that each of their statements may take")
    parser.add_argument("hogs", nargs="*", default=[*hogs.SPILLS, *hogs.TOO_LARGE])
    args = parser.parse_args()
    is_loaded = args.dir and Path(args.dir).exists()
    with servers.ledgerline(args) as cluster:
        if not is_loaded:
            closebench = servers.CLOSEBENCH
            subprocess.run([sys.executable, closebench, "load", "--dsn", cluster.dsn, "--rows", args.rows, "--via", "sql"], check=True)
        if not is_loaded and not args.generated:
            hogs.set_up(cluster.dsn)
        passed = list((generated_trials if args.generated else listed_trials)(cluster, args))
    print(f"{passed.count(False)} of {len(passed)} trials failed")
    sys.exit(not all(passed))


if __name__ == "__main__":
    main()
