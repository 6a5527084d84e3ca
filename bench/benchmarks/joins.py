"""Prints the processor seconds that each query of joins.sql takes, over all the processes of a cluster made by `up`.

Load the `scattered` workload first, and run `joins.py DIR setup` once. Several clients run a query at once, so that memory is short.
"""

import argparse
import json
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

sys.path.append(str(Path(__file__).resolve().parents[1]))

import harness.benchmark  # noqa: F401
from harness.processes import processor_seconds


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir")
    parser.add_argument("names", nargs="*", help="the queries to run; by default all but setup")
    parser.add_argument("--binary", default="target/release/ledgerline")
    parser.add_argument("--file", type=Path, default=Path(__file__).with_suffix(".sql"))
    parser.add_argument("--clients", type=int, default=6)
    parser.add_argument("--disable", default="", help="rules to switch off")
    parser.add_argument("--explain", action="store_true")
    args = parser.parse_intermixed_args()
    status = json.loads(subprocess.check_output([args.binary, "status", "--dir", args.dir, "--json"]))
    pids = [process["pid"] for process in status["processes"]]
    parts = re.split(r"^-- name: (\w+)\n", args.file.read_text(), flags=re.MULTILINE)
    queries = dict(zip(parts[1::2], parts[2::2]))

    def run(query):
        with psycopg.connect(status["dsn"], autocommit=True) as connection:
            connection.execute(f"SET ledgerline.disabled_rules = '{args.disable}'")
            cursor = connection.execute(query)
            return cursor.fetchall() if cursor.description else []

    for name in args.names or [name for name in queries if name != "setup"]:
        if args.explain:
            print(name, *(line for (line,) in run("EXPLAIN ANALYZE " + queries[name])), sep="\n", flush=True)
            continue
        clients = 1 if name == "setup" else args.clients
        before = processor_seconds(pids)
        start = time.monotonic()
        with ThreadPoolExecutor(clients) as pool:
            answers = list(pool.map(run, [queries[name]] * clients))
        each = (processor_seconds(pids) - before) / clients
        assert all(answer == answers[0] for answer in answers), f"{name} gave different answers"
        shown = " ".join(str(value) for row in answers[0][:1] for value in row)
        print(f"{name:22} {each:6.2f} s each, {time.monotonic() - start:5.1f} s in all: {shown[:60]}", flush=True)


if __name__ == "__main__":
    main()
