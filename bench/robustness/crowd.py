#!/usr/bin/env python3
"""Runs the close at 40 clients beside all the hogs of attacks/neighbours.py at once, on the same coordinator.

It passes if the close has no wrong or failed query, no process dies or passes its cap, each hog fails only cleanly,
and a superuser can log in throughout and then end each hog. Options that are not listed here go to closebench.py.
The hogs spill until they are refused, so keep the cluster (--dir) on a disk of a few GB that nothing else needs.
"""

import argparse
import resource
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path

import psycopg

sys.path.append(str(Path(__file__).resolve().parents[1]))

import servers
from attacks import hogs, neighbours

TIMEOUT = 60
WARM_UP_SECONDS = 20
# A recalled query that cannot start again, a file that is refused, and the superuser's doing.
CLEAN_ENDINGS = hogs.CLEAN_FAILURES | {"answered", "40001", "22P04", "57P01", "disconnected"}
HOGS_SESSIONS = f"FROM pg_stat_activity WHERE usename = '{neighbours.ROLE}'"


def connect(dsn, **options):
    return psycopg.connect(dsn, autocommit=True, prepare_threshold=None, connect_timeout=TIMEOUT, **options)


def be_a_hog(dsn, name, over, endings):
    """Starts again whenever it has ended or failed."""
    while not over.is_set():
        try:
            connection = connect(dsn, user=neighbours.ROLE, application_name=name, options="-c search_path=pen")
            try:
                neighbours.HOGS[name].run(connection)
            finally:
                connection.close()
            endings[name]["answered"] += 1
        except psycopg.Error as error:
            endings[name][error.sqlstate or "disconnected"] += 1
        over.wait(2)


def as_superuser(dsn, sql):
    with connect(dsn, options=f"-c statement_timeout={TIMEOUT}s") as connection:
        return connection.execute(sql).fetchall()


def keep_looking(dsn, over, faults, waits):
    while not over.wait(2):
        began = time.monotonic()
        try:
            as_superuser(dsn, f"SELECT application_name, count(*) {HOGS_SESSIONS} GROUP BY 1")
        except psycopg.Error as error:
            faults.append(f"a superuser got {error.sqlstate} {str(error).splitlines()[0]}")
        waits.append(time.monotonic() - began)


def end_hog(dsn, name):
    """Returns how long that took, or None if it failed."""
    began = time.monotonic()
    with suppress(psycopg.Error):
        while time.monotonic() - began < TIMEOUT:
            if not as_superuser(dsn, f"SELECT pg_terminate_backend(pid) {HOGS_SESSIONS} AND application_name = '{name}'"):
                return time.monotonic() - began
            time.sleep(0.1)


def run_beside_hogs(dsn, names, close):
    """Returns what went wrong."""
    over, faults, waits, endings = threading.Event(), [], [], defaultdict(Counter)
    gatekeeper = connect(dsn)
    gatekeeper.execute(f"SELECT pg_advisory_lock({neighbours.GATE})")
    threading.Thread(target=keep_looking, args=(dsn, over, faults, waits), daemon=True).start()
    for name in names:
        for _ in range(neighbours.HOGS[name].sessions):
            threading.Thread(target=be_a_hog, args=(dsn, name, over, endings), daemon=True).start()
    time.sleep(WARM_UP_SECONDS)
    faults += ["the close could not run"] * bool(subprocess.run(close).returncode)
    over.set()
    for name in names:
        seconds = end_hog(dsn, name)
        print(f"{name:18} x{neighbours.HOGS[name].sessions:<4} ended in {seconds or TIMEOUT:4.1f} s  {dict(endings[name])}", flush=True)
        faults += [f"{name} could not be ended"] * (seconds is None)
        faults += [f"{name} got {ending}" for ending in endings[name].keys() - CLEAN_ENDINGS]
    print(f"a superuser logged in and looked {len(waits)} times, within {max(waits):.1f} s")
    return faults


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False)
    servers.add_cluster_options(parser)
    parser.add_argument("--rows", default="2000000", help="how many events to load")
    parser.add_argument("--decks", default="3")
    parser.add_argument("--hogs", nargs="*", default=list(neighbours.HOGS), choices=list(neighbours.HOGS), metavar="NAME")
    args, rest = parser.parse_known_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)

    with tempfile.TemporaryDirectory(prefix="ledgerline-crowd-") as scratch:
        closebench = [sys.executable, servers.CLOSEBENCH, "--rows", args.rows, "--decks", args.decks, "--record", f"{scratch}/record.jsonl", *rest]
        neighbours.write_files(scratch)
        with servers.ledgerline(args, "--load-folder", scratch) as cluster:
            subprocess.run([*closebench, "--dsn", cluster.dsn, "load"], check=True)
            with connect(cluster.dsn) as connection:
                connection.execute(neighbours.SETUP)
            faults = run_beside_hogs(cluster.dsn, args.hogs, [*closebench, "--dsn", cluster.dsn, "run"])
            faults += ["a process died or passed its cap"] * (not cluster.check_processes())
            faults += [f"a panic: {panic}" for panic in cluster.panics()]
        faults += ["the close had wrong or failed queries"] * bool(subprocess.run([*closebench, "check"]).returncode)
    print("".join(f"FAULT x{times}: {fault}\n" for fault, times in Counter(faults).items()) or "passed")
    sys.exit(bool(faults))


if __name__ == "__main__":
    main()
