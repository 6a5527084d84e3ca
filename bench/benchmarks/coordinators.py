#!/usr/bin/env python3
"""What it costs a client to connect to the leader, to a standby, or to any of the three at random.

For each, it times small statements one at a time, and then runs the close and reads each coordinator's processor time.
Options that are not listed here go to closebench.py. Needs `cargo build --release`.
"""

import argparse
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psycopg
from psycopg.conninfo import conninfo_to_dict, make_conninfo

sys.path.append(str(Path(__file__).resolve().parents[1]))

import servers

REPEATS = 500
# What to do first, untimed, and what to time.
STATEMENTS = {
    "constant": (None, "SELECT 1"),
    "look-up": (None, "SELECT * FROM small WHERE n = 7"),
    "count": (None, "SELECT count(*) FROM small"),
    "insert": (None, "INSERT INTO notes VALUES (1)"),
    "read after write": ("INSERT INTO notes VALUES (1)", "SELECT 1"),
}


def median_microseconds(session, before, statement):
    times = []
    for _ in range(REPEATS):
        if before:
            session.execute(before)
        began = time.perf_counter()
        session.execute(statement)
        times.append(time.perf_counter() - began)
    return statistics.median(times) * 1e6


def processor_seconds(process):
    stat = Path(f"/proc/{process['pid']}/stat").read_text().rpartition(") ")[2].split()
    return (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK")


def placements(cluster, coordinators):
    """The DSN lists the coordinators in the order of their hosts."""
    options = conninfo_to_dict(cluster.dsn)
    addresses = zip(options["host"].split(","), options["port"].split(","))
    by_role = {it["role"]: make_conninfo(cluster.dsn, host=host, port=port) for it, (host, port) in zip(coordinators, addresses)}
    return {"leader": by_role["coordinator"], "standby": by_role["standby"], "spread": make_conninfo(cluster.dsn, load_balance_hosts="random")}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False)
    servers.add_cluster_options(parser)
    args, rest = parser.parse_known_args()
    is_loaded = args.dir and Path(args.dir).exists()
    with tempfile.TemporaryDirectory(prefix="ledgerline-") as scratch, servers.ledgerline(args) as cluster:
        closebench = [sys.executable, servers.CLOSEBENCH, "--record", f"{scratch}/record.jsonl", *rest]
        if not is_loaded:
            subprocess.run([*closebench, "--dsn", cluster.dsn, "--via", "sql", "load"], check=True)
        subprocess.run([*closebench, "--dsn", cluster.dsn, "--decks", "2", "run"], check=True)
        coordinators = sorted((it for it in cluster.processes if it["role"] in ("coordinator", "standby")), key=lambda it: it["host"])
        for name, dsn in placements(cluster, coordinators).items():
            if name != "spread":
                with psycopg.connect(dsn, autocommit=True, prepare_threshold=None) as session:
                    session.execute("CREATE TEMPORARY TABLE small AS SELECT generate_series(1, 1000) n DISTRIBUTED BY (n)")
                    session.execute("CREATE TEMPORARY TABLE notes (n int) DISTRIBUTED BY (n)")
                    times = [f"{what} {median_microseconds(session, *statements):.0f}" for what, statements in STATEMENTS.items()]
                print(f"{name}, microseconds: {', '.join(times)}")
            before = list(map(processor_seconds, coordinators))
            subprocess.run([*closebench, "--dsn", dsn, "run"], check=True)
            spent = [f"{it['role']} {processor_seconds(it) - earlier:.1f}" for it, earlier in zip(coordinators, before)]
            report = subprocess.run([*closebench, "check"], capture_output=True, text=True).stdout
            short = re.search(r"^short +\d+ +(\S+) +(\S+)", report, re.MULTILINE)
            waits = f"short p50 {short[1]} p95 {short[2]}; " if short else ""
            print(f"{name}, the close: {'; '.join(report.splitlines()[-2:])}; {waits}processor seconds: {', '.join(spent)}", flush=True)


if __name__ == "__main__":
    main()
