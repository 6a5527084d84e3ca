"""What it costs a cluster without faults to mirror each statement and to run a load in rounds.

Alternates `ledgerline.mirror_statements` on and off, and prints the median time, and the processor time of the whole cluster.
With `--kill`, it instead kills a primary at 80% of a load, and compares rounds with replaying the whole load from the coordinator.

    ledgerline up --dir DIR --load-folder FOLDER --detach
    python bench/benchmarks/mirrored_writes.py --dir DIR --load-folder FOLDER
"""

import argparse
import json
import os
import signal
import statistics
import subprocess
import sys
import time
from pathlib import Path

import psycopg

sys.path.append(str(Path(__file__).resolve().parents[1]))

import harness.benchmark  # noqa: F401
from harness.processes import processor_seconds

BLOCK_ROWS = 100_000


def workloads(session, block, blocks):
    def repeat(times, *statements):
        for _ in range(times):
            for statement in statements:
                session.execute(statement)

    def from_client():
        with session.cursor().copy("COPY t FROM STDIN CSV") as load:
            for _ in range(blocks):
                load.write(block)

    row = "INSERT INTO t (id, amount) VALUES (1, 2)"
    many = "INSERT INTO t (id, amount) SELECT n, n * n % 1000003 FROM generate_series(1::bigint, 2000000) n"
    megabytes = len(block) * blocks // 10**6
    return {
        "500 lone inserts": lambda: repeat(500, row),
        "500 of BEGIN, insert, COMMIT": lambda: repeat(500, "BEGIN", row, "COMMIT"),
        "2,000 inserts in a transaction": lambda: repeat(1, "BEGIN", *[row] * 2000, "COMMIT"),
        "5 large inserts in a transaction": lambda: repeat(1, "BEGIN", *[many] * 5, "COMMIT"),
        f"COPY of {megabytes} MB from the client": from_client,
        f"COPY of {megabytes} MB from files": lambda: repeat(1, "COPY t FROM 'parts' CSV"),
    }


def healthy_status(args):
    while not (status := json.loads(subprocess.check_output([args.ledgerline, "status", "--json", "--dir", args.dir])))["healthy"]:
        time.sleep(0.5)
    return status


def load_with_a_kill(args, session, block):
    for name, round_bytes in [("in rounds", "DEFAULT"), ("as one round", 2**31 - 1)] * args.runs:
        session.execute(f"TRUNCATE t; SET ledgerline.load_round_bytes = {round_bytes}")
        primary = [process for process in healthy_status(args)["processes"] if process["role"] == "primary"][-1]
        began = time.monotonic()
        longest_wait = 0
        with session.cursor().copy("COPY t FROM STDIN CSV") as load:
            for sent in range(args.blocks):
                if sent == args.blocks * 4 // 5:
                    os.kill(primary["pid"], signal.SIGKILL)
                waiting_since = time.monotonic()
                load.write(block)
                longest_wait = max(longest_wait, time.monotonic() - waiting_since)
        elapsed = time.monotonic() - began
        assert session.execute("SELECT count(*) FROM t").fetchone() == (args.blocks * BLOCK_ROWS,)
        print(f"{name:14} {elapsed:6.2f} s, and the client's longest wait was {longest_wait:.2f} s", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ledgerline", default="target/release/ledgerline")
    parser.add_argument("--dir", required=True)
    parser.add_argument("--load-folder", required=True, type=Path)
    parser.add_argument("--blocks", type=int, default=600, help=f"of {BLOCK_ROWS} rows, in each load")
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--only", default="")
    parser.add_argument("--kill", action="store_true")
    args = parser.parse_args()

    status = healthy_status(args)
    pids = [process["pid"] for process in status["processes"]]
    session = psycopg.connect(status["dsn"], autocommit=True)
    session.execute("DROP TABLE IF EXISTS t; CREATE TABLE t (id bigint, amount bigint, day date, note text) DISTRIBUTED BY (id)")
    line = lambda n: f"{n},{n * n % 1000003},2025-03-{n % 28 + 1:02},shipment {n * 2654435761 % 2**32:08x} left the depot at gate {n % 40}\n"
    block = "".join(map(line, range(BLOCK_ROWS))).encode()
    if args.kill:
        return load_with_a_kill(args, session, block)
    (args.load_folder / "parts").mkdir(exist_ok=True)
    for part in range(args.blocks // 20):
        (args.load_folder / "parts" / f"{part}.csv").write_bytes(block * 20)

    for name, run in workloads(session, block, args.blocks).items():
        if args.only not in name:
            continue
        samples = {"off": [], "on": []}
        for setting in [*samples] * args.runs:
            session.execute(f"TRUNCATE t; SET ledgerline.mirror_statements = {setting}")
            began = time.monotonic()
            used = processor_seconds(pids)
            run()
            samples[setting].append((time.monotonic() - began, processor_seconds(pids) - used))
        for setting, runs in samples.items():
            waits, processors = zip(*runs)
            spread = f"{min(waits):.2f} to {max(waits):.2f}"
            print(f"{name:36} {setting:4} {statistics.median(waits):6.2f} s ({spread}) {statistics.median(processors):6.2f} processor s", flush=True)


if __name__ == "__main__":
    main()
