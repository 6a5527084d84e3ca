#!/usr/bin/env python3
"""Times how long a lost host's segments take to have two whole copies again, idle and beside busy readers.

    python bench/benchmarks/rebuild.py --mebibytes 2000 --clients 0 16
    python bench/benchmarks/rebuild.py --mebibytes 2000 --clients 0 4 --cores-per-host 1 --tls      # small machines

All the copies share this machine's disk, so each rate is set against a plain copy of the same files, beside the same readers.
"""

import argparse
import json
import os
import re
import statistics
import sys
import threading
import time
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from typing import Any

import psycopg

sys.path.append(str(Path(__file__).resolve().parents[1]))

import harness.benchmark  # noqa: F401
from harness.cluster import Cluster
from harness.copying import copy_seconds
from harness.processes import pin, wait_for

LOST = "h3"
CALM_SECONDS = 4
# Three random floats do not compress.
ROW_BYTES = 24
QUERY = "SELECT count(*) FROM (SELECT (a * 1e5)::int FROM t WHERE b < 0.2 GROUP BY 1) groups"
WRITE = "INSERT INTO notes SELECT count(*) FROM small GROUP BY n % 50000 LIMIT 100"


def folder_bytes(copy: dict[str, Any]) -> int:
    return sum(file.stat().st_size for file in Path(copy["dir"], "files").iterdir())


def keep_running(cluster: Cluster, sql: str, ending: threading.Event, spans: list[tuple[float, float]]) -> None:
    while not ending.is_set():
        with suppress(psycopg.OperationalError), cluster.connect() as session:
            while not ending.is_set():
                began = time.time()
                session.execute(sql)
                spans.append((began, time.time()))


def describe_writes(spans: list[tuple[float, float]], start: float, end: float) -> str:
    waits = [1e3 * (ended - began) for began, ended in spans if start <= began < end] or [float("nan")]
    return f"{statistics.median(waits):.0f} ms, and at worst {max(waits):.0f}"


def rebuild(cluster: Cluster, clients: int) -> None:
    """The time of each copy is that from its manifest to its last file, by its own log."""
    before = {copy["dir"] for copy in cluster.processes()}
    ending = threading.Event()
    writes: list[tuple[float, float]] = []
    sessions = [threading.Thread(target=keep_running, args=(cluster, QUERY, ending, [])) for _ in range(clients)]
    if clients:
        sessions.append(threading.Thread(target=keep_running, args=(cluster, WRITE, ending, writes)))
    for session in sessions:
        session.start()
    time.sleep(CALM_SECONDS if clients else 0)
    killed_at = time.time()
    cluster.signal(cluster.processes(host=LOST))
    began = time.monotonic()

    def whole_stand_ins() -> list[dict[str, Any]] | None:
        new = [copy for copy in cluster.processes() if copy["dir"] not in before]
        return new if len(new) == 4 and all(copy["state"] == "up" for copy in new) else None

    stand_ins = wait_for(whole_stand_ins, 3600, every=0.5)
    took = time.monotonic() - began
    files = [file for copy in stand_ins or [] for file in Path(copy["dir"], "files").iterdir()]
    disk_seconds = copy_seconds(files, cluster.dir)
    ending.set()
    for session in sessions:
        session.join()
    assert stand_ins, "the copies were not rebuilt"
    rates = []
    moments = []
    for copy in stand_ins:
        folder = Path(copy["dir"])
        lines = [json.loads(line) for line in (folder.parent / "logs" / f"{folder.name}.log").read_text().splitlines()]
        last_start = max(number for number, line in enumerate(lines) if line["message"] == "started")
        first, last = (next(seconds(line) for line in lines[last_start:] if line["message"].startswith(word)) for word in ("took a manifest", "fetched"))
        moments += [first, last]
        rates.append(folder_bytes(copy) / (last - first) / (1 << 20))
    size = sum(map(folder_bytes, stand_ins)) >> 20
    print(f"{clients} clients: {size} MiB in {took:.1f} s from the kill; MiB/s for each copy:", *(f"{rate:.0f}" for rate in sorted(rates)), flush=True)
    disk_rate = size / len(rates) / disk_seconds
    print(f"  a plain copy gives each {disk_rate:.0f} MiB/s, of which the slowest reached {min(rates) / disk_rate:.0%}", flush=True)
    if clients:
        calm = describe_writes([span for span in writes if span[1] < killed_at], 0, killed_at)
        print(f"  a write took {calm}; during the rebuild {describe_writes(writes, min(moments), max(moments))}", flush=True)
    assert cluster.heal(600) and wait_for(lambda: {copy["dir"] for copy in cluster.processes()} == before, 600, every=0.5)


def seconds(line: dict[str, Any]) -> float:
    return datetime.fromisoformat(line["timestamp"]).timestamp()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--mebibytes", type=int, default=2000, help="in one copy of the table")
    parser.add_argument("--clients", type=int, nargs="+", default=[0, 16])
    parser.add_argument("--backfill-rate", help="such as 1GiB, in place of the default")
    parser.add_argument("--cores-per-host", type=int, help="give each host so many processors of its own")
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--port", type=int, default=11000)
    args = parser.parse_args()
    with Cluster(*["--tls"] * args.tls, port=args.port) as cluster:
        with cluster.connect() as session:
            rows = (args.mebibytes << 20) // ROW_BYTES
            session.execute(f"CREATE TABLE t AS SELECT random() a, random() b, random() c FROM generate_series(1, {rows}) DISTRIBUTED RANDOMLY")
            session.execute("CREATE TABLE small AS SELECT generate_series(1, 500000) n; CREATE TABLE notes (n bigint) DISTRIBUTED RANDOMLY")
        if args.backfill_rate:
            cluster.command("down")
            file = cluster.dir / "cluster.toml"
            file.write_text(re.sub(r"(?m)^backfill_rate = .*", f'backfill_rate = "{args.backfill_rate}"', file.read_text()))
            assert cluster.heal()
        if args.cores_per_host:
            cores = sorted(os.sched_getaffinity(0))
            for process in cluster.processes():
                first = int(process["host"][1:]) * args.cores_per_host
                pin([process["pid"]], cores[first : first + args.cores_per_host])
        for clients in args.clients:
            rebuild(cluster, clients)


if __name__ == "__main__":
    main()
