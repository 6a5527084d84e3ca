#!/usr/bin/env python3
"""A load and the close on a starved cluster in which nothing fails, so every failover is a false one.

Many hosts are packed on a few cores, beside programs that only burn processor time. It counts what the cluster gave up
although it was alive, and how often `status` called a live process down. It exits with 1 if it counted any.
With --lose-host there is then one real failure, through which every answer must be right.

Builds nothing. Options that are not listed here go to closebench.py.
"""

import argparse
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from contextlib import contextmanager, suppress
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))

import servers

# What the coordinators log when they give something up.
SIGNS = {
    "changes of members": "proposing Reconfigure",
    "new copies": "proposing AddCopy",
    "elections seen": " leads term ",
    "losses of the majority": "contact with the other coordinators has changed",
    "statements run again": "(40001)",
}


def count_signs(cluster):
    lines = [line for log in cluster.folder.glob("*/logs/coordinator*") for line in log.read_text(errors="replace").splitlines()]
    return Counter({name: sum(sign in line for line in lines) for name, sign in SIGNS.items()})


@contextmanager
def starved(cluster, args):
    available = sorted(os.sched_getaffinity(0))
    cores = available[: args.cores]
    servers.pin([process["pid"] for process in cluster.processes], cores)
    # Each has a session of its own, since the kernel may share the processors out by session.
    burn = lambda: subprocess.Popen(["sh", "-c", "while :; do :; done"], start_new_session=True, preexec_fn=lambda: os.sched_setaffinity(0, cores))
    hogs = [burn() for _ in range(args.hogs)]
    try:
        yield
    finally:
        for hog in hogs:
            hog.kill()
            hog.wait()


def watch(cluster, name, command, time_limit):
    """Runs one step, and prints what went wrong meanwhile. Returns whether nothing did."""
    before, began, looks = count_signs(cluster), time.monotonic(), []
    step = subprocess.Popen(command)
    while step.poll() is None and time.monotonic() < began + time_limit:
        looks.append(cluster.status()["healthy"])
        time.sleep(2)
    outcome = {None: "stopped", 0: "finished"}.get(step.poll(), "FAILED")
    step.kill()
    step.wait()
    seen = count_signs(cluster)
    seen.subtract(before)
    seen["unhealthy looks"] = looks.count(False)
    counts = ", ".join(f"{count} {what}" for what, count in seen.items())
    print(f"{name} {outcome} after {time.monotonic() - began:.0f} s: {counts} of {len(looks)}", flush=True)
    return outcome != "FAILED" and not any(seen.values())


def kill_last_host(cluster, args):
    for process in cluster.processes:
        if process["host"] == f"h{int(args.hosts) - 1}":
            with suppress(ProcessLookupError):
                os.kill(process["pid"], signal.SIGKILL)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False)
    servers.add_cluster_options(parser)
    parser.set_defaults(hosts="48", segments_per_host="4")
    parser.add_argument("--cores", type=int, default=2, help="that the whole cluster shares")
    parser.add_argument("--hogs", type=int, default=0, help="busy loops on those cores")
    parser.add_argument("--time-limit", type=int, default=600, help="seconds after which a step is stopped")
    parser.add_argument("--lose-host", type=float, metavar="SECONDS", help="run the close once more, and kill a host this far into it")
    args, rest = parser.parse_known_args()

    with tempfile.TemporaryDirectory(prefix="ledgerline-starvation-") as scratch, servers.ledgerline(args) as cluster:
        record = Path(scratch) / "record.jsonl"
        closebench = [sys.executable, servers.CLOSEBENCH, "--dsn", cluster.dsn, "--record", record, *rest]
        subprocess.run([*closebench, "reference"], check=True)
        with starved(cluster, args):
            outcomes = [watch(cluster, step, [*closebench, step], args.time_limit) for step in ["load", "run"]]
        if record.exists():
            outcomes.append(subprocess.run([*closebench, "check"]).returncode == 0)
        outcomes.append(cluster.check_processes())
        if args.lose_host is not None:
            record.unlink(missing_ok=True)
            with starved(cluster, args):
                threading.Timer(args.lose_host, kill_last_host, [cluster, args]).start()
                watch(cluster, "run that loses a host", [*closebench, "run"], args.time_limit)
            outcomes.append(record.exists() and subprocess.run([*closebench, "check"]).returncode == 0)
        sys.exit(not all(outcomes))


if __name__ == "__main__":
    main()
