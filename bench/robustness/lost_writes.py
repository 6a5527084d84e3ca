#!/usr/bin/env python3
"""What losing a host costs a long write in time and disk, and whether each of its rows still lands once.

Four hosts run in private namespaces, as in faults/. Each write is run once for every entry of `--faults`. The first
entry gives the usual time, and a fault strikes when `--at` of that has passed. With `--seed`, a random host is struck at a
random moment instead, and the session is on another. The table is then compared with what a query says it should hold.
Builds nothing.
"""

import argparse
import os
import re
import sys
import tempfile
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from random import Random
from typing import NamedTuple

sys.path.append(str(Path(__file__).resolve().parents[1]))

import psycopg
from faults.rig import HOSTS, PRIVATE_NAMESPACES, Rig, address, conclude, paused, traced
from harness.machines import PORT
from servers import RELEASE_BUILD

SOURCE = "CREATE TABLE source AS SELECT n AS id, n * 7919 % 1000003 AS k, md5(n::text) AS v FROM generate_series(1::bigint, {rows}) n DISTRIBUTED BY (id)"
# It equals `v`, and lets a write be long without a large disk.
COSTLY = "left(s.v || md5(repeat(s.v, {times})), 32)"
SLOW_SECONDS = 6


class Write(NamedTuple):
    before: str
    sql: str
    expected: str


WRITES = {
    "insert": Write(
        "CREATE TABLE target (LIKE source) DISTRIBUTED BY (k)",
        "INSERT INTO target SELECT id, k, {costly} FROM source s",
        "SELECT * FROM source",
    ),
    "create": Write(
        "SELECT",
        "CREATE TABLE target AS SELECT n AS id, n % 1009 AS k, {costly} AS v FROM (SELECT n, md5(n::text) AS v FROM generate_series(1::bigint, {rows}) n) s DISTRIBUTED BY (id)",
        "SELECT id, id % 1009 AS k, v FROM source",
    ),
    "merge": Write(
        "CREATE TABLE target AS SELECT id * 2 AS id, k, 'old' AS v FROM source DISTRIBUTED BY (id)",
        """MERGE INTO target t USING source s ON t.id = s.id WHEN MATCHED AND s.k % 10 = 0 THEN DELETE
           WHEN MATCHED THEN UPDATE SET k = s.k, v = {costly} WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.k, {costly})""",
        "SELECT * FROM source WHERE id % 2 = 1 OR k % 10 > 0 UNION ALL SELECT id * 2, k, 'old' FROM source WHERE id * 2 > {rows}",
    ),
}


class Run(NamedTuple):
    is_right: bool
    seconds: float
    disk: int
    remark: str


def totals(connection: psycopg.Connection, rows: str) -> object:
    return connection.execute(f"SELECT count(*), sum(id), sum(id % 1013 * k), sum(ascii(v) * (id % 101)) FROM ({rows}) r").fetchone()


def data_files(rig: Rig, hosts: list[str]) -> dict[Path, int]:
    sizes = {}
    with suppress(FileNotFoundError):
        for path in (path for host in hosts for path in rig.disk(host).glob("**/files/*")):
            sizes[path] = path.stat().st_size
    return sizes


def strike(rig: Rig, fault: str, victim: str, lasting: ExitStack) -> None:
    if fault == "kill":
        rig.kill_hosts(victim)
    elif fault == "pause":
        lasting.enter_context(paused(*rig.pids(victim)))
    elif fault == "cut":
        lasting.enter_context(rig.cut([pair for other in HOSTS if other != victim for pair in ((victim, other), (other, victim))]))
    elif fault == "slow":
        with traced(rig.pids(victim), "fsync,fdatasync", "delay_enter=2000000"):
            time.sleep(SLOW_SECONDS)


def run(args: argparse.Namespace, rig: Rig, write: Write, fault: str, victim: str, after: float) -> Run:
    """The disk is the most that the write's files have taken on the hosts that have not failed."""
    values = {**vars(args), "costly": COSTLY.format(times=args.times) if args.times else "s.v"}
    coordinators = ",".join(address(host) for host in HOSTS[:3] if host != victim)
    with psycopg.connect(rig.dsn, autocommit=True, host=coordinators, port=PORT) as connection:
        # A file is the least that a round can update, so there are as many as a write of this length would have.
        connection.execute(f"SET ledgerline.file_rows = {args.rows // 400}; {write.before}; RESET ledgerline.file_rows")
        connection.execute(f"SET ledgerline.round_milliseconds = {args.round_milliseconds}")
        if fault.endswith("-off"):
            connection.execute("SET ledgerline.disabled_rules = write_rounds")
        kind = fault.removesuffix("-off")
        watched = [host for host in HOSTS if host != victim or kind in ("none", "slow")]
        older = {path.name for path in data_files(rig, HOSTS)}
        peak = 0
        has_ended = threading.Event()

        def watch_disks() -> None:
            nonlocal peak
            is_last = False
            while not is_last:
                is_last = has_ended.wait(0.2)
                peak = max(peak, sum(size for path, size in data_files(rig, watched).items() if path.name not in older))

        with ExitStack() as lasting:
            threads = [threading.Timer(0 if kind == "none" else after, strike, [rig, kind, victim, lasting]), threading.Thread(target=watch_disks)]
            began = time.monotonic()
            for thread in threads:
                thread.start()
            try:
                tag = connection.execute(write.sql.format(**values)).statusmessage
            except psycopg.Error as error:
                tag = f"error {error.sqlstate}: {error}"
            seconds = time.monotonic() - began
            has_ended.set()
            for thread in threads:
                thread.join()
            attempts = connection.execute("SELECT max(attempt) FROM gp_stat_queries WHERE pid = pg_backend_pid()").fetchall()[0][0]
            has_count = tag is not None and tag.endswith(f" {args.rows}")
            is_right = has_count and totals(connection, "SELECT * FROM target") == totals(connection, write.expected.format(**values))
            connection.execute("DROP TABLE IF EXISTS target")
    return Run(is_right, seconds, peak, f"{tag}, {attempts} attempts")


def recover(args: argparse.Namespace, rig: Rig) -> None:
    rig.start(*HOSTS)
    rig.await_health()
    cores = sorted(os.sched_getaffinity(0))
    for number, host in enumerate(HOSTS if args.cores_per_host else []):
        for thread in (thread for pid in rig.pids(host) for thread in Path(f"/proc/{pid}/task").glob("*")):
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), cores[number * args.cores_per_host :][: args.cores_per_host])


def measure(args: argparse.Namespace, rig: Rig, name: str) -> bool:
    random = Random(args.seed)
    runs: list[Run] = []
    for fault in args.faults.split(","):
        recover(args, rig)
        victim, moment = ("h3", args.at) if args.seed is None else (random.choice(HOSTS), random.uniform(0.05, 0.9))
        runs.append(run(args, rig, WRITES[name], fault, victim, moment * runs[0].seconds if runs else 0))
        last = runs[-1]
        when = "" if fault.startswith("none") else f" {victim} at {moment:.0%}"
        costs = f"{last.seconds:.1f} s ({last.seconds / runs[0].seconds:.2f}), {last.disk >> 20} MiB ({last.disk / runs[0].disk:.2f})"
        print(f"{name}, {fault}{when}: {costs}; {last.remark}; {'right' if last.is_right else 'WRONG'}", flush=True)
    return all(it.is_right for it in runs)


def main(args: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory(prefix="ledgerline-") as folder:
        rig = Rig(args.ledgerline, folder, threads=1)
        with psycopg.connect(rig.dsn, autocommit=True) as connection:
            connection.execute(SOURCE.format(rows=args.rows))
        are_right = [measure(args, rig, name) for name in WRITES if re.search(args.only, name)]
        has_passed = conclude(rig, folder, all(are_right), args.keep)
    os._exit(0 if has_passed else 1)


parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("--ledgerline", default=RELEASE_BUILD, type=os.path.abspath, help="the program")
parser.add_argument("--rows", type=int, default=8_000_000, help="of the source")
parser.add_argument("--times", type=int, default=800, help="scales the work for each row")
parser.add_argument("--faults", default="none,none-off,kill,pause,cut,slow,kill-off", help="each may end in -off, to switch rounds off")
parser.add_argument("--at", type=float, default=0.8, help="when to strike, as a fraction of the usual time")
parser.add_argument("--seed", type=int, help="chooses the host and the moment of each fault")
parser.add_argument("--round-milliseconds", type=int, default=2000)
parser.add_argument("--cores-per-host", type=int, help="pins the hosts, so that those which take over are slowed by it")
parser.add_argument("--only", default="", help="a pattern for the writes' names")
parser.add_argument("--keep", action="store_true", help="the cluster's logs, even if every table is right")
parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
arguments = parser.parse_args()
if arguments.inside:
    main(arguments)
os.execvp(PRIVATE_NAMESPACES[0], [*PRIVATE_NAMESPACES, sys.executable, *sys.argv, "--inside"])
