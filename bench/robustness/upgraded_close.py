#!/usr/bin/env python3
"""upgraded_close.py NEW OLD [OLD ...] [--rows N]

Checks that data which an earlier build wrote gives the close's right answers on the program NEW. The first OLD loads the data.
Each OLD in turn runs the close on it, without raising the version. A cluster at version 5 or later is then upgraded and raised
while the close runs. An earlier one is killed and migrated. Exits with 1 after a wrong answer or a failed query.
"""

import argparse
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BENCH = Path(__file__).resolve().parents[1]
sys.dont_write_bytecode = True
sys.path.append(str(BENCH))
from harness.cluster import Cluster
from harness.processes import wait_for

OLDEST_SERVED = 5


def closebench(cluster: Cluster, rows: int, *steps: str, decks: int = 1) -> None:
    with tempfile.NamedTemporaryFile() as record:
        options = [f"--dsn={cluster.dsn}", f"--rows={rows}", f"--record={record.name}", f"--decks={decks}", "--clients=4"]
        done = subprocess.run([sys.executable, BENCH / "workloads/closebench.py", *steps, *options], stdout=subprocess.PIPE, text=True)
    if done.returncode:
        sys.exit(done.stdout or "closebench failed")
    for line in done.stdout.splitlines():
        if line.startswith("all") or "wrong" in line:
            print(f"  {line}", flush=True)


def command(cluster: Cluster, verb: str) -> None:
    done = cluster.command(verb, timeout=1800)
    if done.returncode:
        sys.exit(done.stderr)


def upgrade_under_load(cluster: Cluster, rows: int, decks: int) -> None:
    with cluster.connect() as db:
        db.execute("DROP TABLE books")

    def has_begun() -> bool:
        with cluster.connect() as db:
            exists = db.execute("SELECT to_regclass('books')").fetchall() != [(None,)]
            return exists and db.execute("SELECT count(*) FROM books").fetchall() != [(0,)]

    print("during a rolling upgrade and its raise:", flush=True)
    with ThreadPoolExecutor() as threads:
        close = threads.submit(closebench, cluster, rows, "run", "check", decks=decks)
        assert wait_for(has_begun, 120, every=0.5)
        began = time.monotonic()
        command(cluster, "upgrade")
        command(cluster, "raise-version")
        print(f"  those took {time.monotonic() - began:.0f} s", flush=True)
        posted = "SELECT batch FROM books_head"
        posted_by_the_raise = cluster.connect().execute(posted).fetchall()
        close.result()
    if cluster.connect().execute(posted).fetchall() == posted_by_the_raise:
        sys.exit("the close ended before the raise; give more --decks")


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("new", type=Path)
    parser.add_argument("old", type=Path, nargs="+")
    parser.add_argument("--rows", type=int, default=200_000)
    parser.add_argument("--decks", type=int, default=100, help="the length of the close during a rolling upgrade")
    options = parser.parse_args()
    with Cluster(hosts=3, segments_per_host=2, program=options.old[0].resolve()) as cluster:
        closebench(cluster, options.rows, "load")
        for old in options.old:
            command(cluster, "down")
            cluster.program = old.resolve()
            assert cluster.heal()
            print(f"{old.name}, at version {cluster.status()['version']}:", flush=True)
            closebench(cluster, options.rows, "run", "check")
        version = cluster.status()["version"]
        processes = cluster.processes()
        cluster.program = options.new.resolve()
        if version >= OLDEST_SERVED:
            upgrade_under_load(cluster, options.rows, options.decks)
        else:
            cluster.signal(processes)
            command(cluster, "down")
            command(cluster, "raise-version")
            cluster.up()
        print(f"{options.new.name}, at version {cluster.status()['version']}:", flush=True)
        closebench(cluster, options.rows, "run", "check")
        assert "panicked" not in cluster.logs()


if __name__ == "__main__":
    main()
