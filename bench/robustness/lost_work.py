#!/usr/bin/env python3
"""What losing a host costs a long query or an export, as its client sees it, and what guarding against that costs.

Four hosts run in private namespaces, as in faults/. Each query is timed with its mechanism off and on, alternately.
Then it is run once for each fault, which strikes the host without a coordinator when 80% of its usual time has passed.
With `--host-cores` the hosts can be uneven, which shows what handing scans to mirrors gains.
Every answer is compared with the first. Builds nothing.
"""

import argparse
import itertools
import os
import re
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import zlib
from collections import namedtuple
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))

import psycopg
from faults.rig import HOSTS, PRIVATE_NAMESPACES, Rig, conclude, paused
from harness.processes import limited
from servers import RELEASE_BUILD

VICTIM = "h3"
OFF = "SET ledgerline.disabled_rules = checkpoints; SET ledgerline.resume_results = off"
TABLES = """
CREATE TABLE fact AS SELECT n AS id, (n * 7919 % {keys})::int AS a, (n * 104729 % {keys})::int AS b, (n * 31 % {keys})::int AS c,
    (n % 1000)::int AS amount FROM generate_series(1::bigint, {rows}) n DISTRIBUTED BY (id);
CREATE TABLE dim AS SELECT n AS id, n % 10 AS kind FROM generate_series(0, {keys} - 1) n DISTRIBUTED BY (id)
"""
# `repeated` is the fact table so many times over, so that a query can be long without a large disk.
QUERIES = {
    "scan": "SELECT amount % 10, count(*), sum((id + i) * amount % 7) FROM {repeated} f GROUP BY 1 ORDER BY 1",
    "costly_function": "SELECT count(*), max(md5(repeat(id::text, {times}))) FROM fact",
    "three_shuffles": """SELECT x.kind, y.kind, z.kind, count(*), sum(amount) FROM {repeated} f
        JOIN dim x ON x.id = f.a + i JOIN dim y ON y.id = f.b + i JOIN dim z ON z.id = f.c + i GROUP BY 1, 2, 3 ORDER BY 1, 2, 3""",
    "large_builds": """SELECT count(*), sum(x.amount + y.amount) FROM fact f
        JOIN fact x ON x.id = f.id * 7919 % {rows} JOIN fact y ON y.id = f.id * 104729 % {rows}""",
    "many_probes": """SELECT count(*), sum(x.amount + y.amount) FROM fact f
        JOIN fact x ON x.id = f.id * 7919 % ({rows} / 8) JOIN fact y ON y.id = f.id * 104729 % ({rows} / 8) WHERE x.id < {rows} / 8 AND y.id < {rows} / 8""",
    "join_and_text": """SELECT count(*), max(upper(x.amount::text || '-' || y.amount::text) || 'x') FROM fact f
        JOIN fact x ON x.id = f.id * 7919 % {rows} JOIN fact y ON y.id = f.id * 104729 % {rows}""",
    "export": "COPY (SELECT id, a, b, 'row ' || c FROM fact WHERE id <= {exported}) TO STDOUT",
    "sorted_export": "COPY (SELECT id, a, b, 'row ' || c FROM fact WHERE id <= {exported} ORDER BY amount) TO STDOUT",
}


Run = namedtuple("Run", "outcome waited used scanned")


def statement(args, name):
    times = max(1, args.times // 16) if name == "three_shuffles" else args.times
    return QUERIES[name].format(repeated=f"(SELECT * FROM fact, generate_series(1, {times}) i)", **vars(args))


def answer(connection, sql):
    """An export's answer does not depend on its order."""
    if not sql.startswith("COPY"):
        return connection.execute(sql).fetchall()
    rows = total = 0
    with connection.cursor().copy(sql) as copy:
        for row in copy:
            rows += 1
            total += zlib.crc32(row)
    return rows, total


def processor_seconds(rig):
    ticks = 0
    for pid in rig.pids(*HOSTS):
        with suppress(OSError):
            ticks += sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]))
    return ticks / os.sysconf("SC_CLK_TCK")


def rows_scanned(rig, pid):
    """Of the fact table, in the latest attempt at a session's latest query."""
    sql = """SELECT sum(rows) FROM gp_stat_query_nodes WHERE operator LIKE '%%Scan on fact%%'
        AND query_id = (SELECT max(query_id) FROM gp_stat_queries WHERE pid = %s)"""
    with psycopg.connect(rig.dsn, autocommit=True) as connection:
        return int(connection.execute(sql, [pid]).fetchone()[0] or 0)


@contextmanager
def processors_limited(args, rig):
    with ExitStack() as limits:
        for process in rig.status()["processes"] if args.copy_cores else []:
            if process["role"] in ("primary", "mirror"):
                limits.enter_context(limited([process["pid"]], args.copy_cores))
        for host, cores in zip(HOSTS, args.host_cores):
            limits.enter_context(limited(rig.pids(host), cores))
        yield


def run(args, rig, sql, is_on, fault=None, after=0):
    """Returns the answer or the SQLSTATE, the seconds that the client waited, the cluster's processor seconds, and the rows
    that were scanned before the fault and in the last attempt."""
    with psycopg.connect(rig.dsn, autocommit=True) as connection, processors_limited(args, rig), ExitStack() as failure:
        connection.execute("SET ledgerline.broadcast = off" + ("" if is_on else f"; {OFF}"))
        pairs = [pair for other in HOSTS if other != VICTIM for pair in ((VICTIM, other), (other, VICTIM))]
        strikes = {
            None: lambda: None,
            "kill": lambda: rig.kill_hosts(VICTIM),
            "pause": lambda: failure.enter_context(paused(*rig.pids(VICTIM))),
            "cut": lambda: failure.enter_context(rig.cut(pairs)),
        }
        pid = connection.info.backend_pid
        scanned = []

        def count_and_strike():
            scanned.append(rows_scanned(rig, pid) if fault else 0)
            strikes[fault]()

        strike = threading.Timer(after, count_and_strike)
        used = processor_seconds(rig)
        began = time.monotonic()
        strike.start()
        try:
            outcome = answer(connection, sql)
        except psycopg.Error as error:
            outcome = error.sqlstate
        waited = time.monotonic() - began
        used = processor_seconds(rig) - used
        strike.join()
        scanned.append(rows_scanned(rig, pid))
    if fault:
        rig.start(VICTIM)
        rig.await_health()
    return Run(outcome, waited, used, sum(scanned))


def measure(args, rig, name):
    sql = statement(args, name)
    calm = {False: [], True: []}
    for is_on in [False, True] * args.repeats:
        calm[is_on].append(run(args, rig, sql, is_on))
    usual = calm[False] + calm[True]
    expected = usual[0].outcome
    is_right = not isinstance(expected, str) and all(it.outcome == expected for it in usual)
    for is_on, runs in calm.items():
        waits = " ".join(f"{it.waited:.1f}" for it in runs)
        uses = " ".join(f"{it.used:.1f}" for it in runs)
        print(f"{name}, {'on' if is_on else 'off'}, no fault: {waits} s; processor {uses} s", flush=True)
    usual_wait = statistics.median(it.waited for it in usual)
    for fault, moment in itertools.product(filter(None, args.faults.split(",")), args.at):
        is_on = not fault.endswith("-off")
        hit = run(args, rig, sql, is_on, fault.removesuffix("-off"), moment * usual_wait)
        verdict = "right" if hit.outcome == expected else f"error {hit.outcome}" if isinstance(hit.outcome, str) else "WRONG"
        is_right &= hit.outcome == expected or hit.outcome == "40001" and not is_on
        scanned = hit.scanned / max(1, *(it.scanned for it in usual))
        ratios = f"{hit.waited / usual_wait:.2f} times the usual time, {scanned:.2f} times the rows"
        print(f"{name}, {fault} at {moment:.0%}: {hit.waited:.1f} s, {ratios}; {verdict}", flush=True)
    return is_right


def keep_busy(rig):
    with psycopg.connect(rig.dsn, autocommit=True) as connection:
        while True:
            with suppress(psycopg.Error):
                connection.execute("SELECT amount, count(*), sum(a) FROM fact WHERE b % 3 = 0 GROUP BY 1")


def main(args):
    with tempfile.TemporaryDirectory(prefix="ledgerline-") as folder:
        rig = Rig(args.ledgerline, folder, threads=args.threads, segments_per_host=args.segments_per_host)
        with psycopg.connect(rig.dsn, autocommit=True) as connection:
            connection.execute(TABLES.format(**vars(args)))
        for _ in range(args.clients - 1):
            threading.Thread(target=keep_busy, args=[rig], daemon=True).start()
        are_right = [measure(args, rig, name) for name in QUERIES if re.search(args.only, name)]
        has_passed = conclude(rig, folder, all(are_right), args.keep)
    os._exit(0 if has_passed else 1)


parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("--ledgerline", default=RELEASE_BUILD, type=os.path.abspath, help="the program")
parser.add_argument("--rows", type=int, default=50_000_000, help="of the fact table")
parser.add_argument("--keys", type=int, default=500_000, help="of the dimension")
parser.add_argument("--times", type=int, default=320, help="scales the work for each row")
parser.add_argument("--exported", type=int, default=10_000_000, help="rows")
parser.add_argument("--threads", type=int, default=1, help="for each segment")
parser.add_argument("--segments-per-host", type=int, default=1)
parser.add_argument("--clients", type=int, default=1, help="all but one repeat another query")
parser.add_argument("--repeats", type=int, default=2)
parser.add_argument("--faults", default="kill,pause,cut,pause-off", help="each may end in -off, to switch the mechanisms off")
parser.add_argument("--at", type=float, nargs="+", default=[0.8], help="when to strike, as fractions of the usual time")
parser.add_argument("--copy-cores", type=float, help="limits each copy, so that a large join can be long without a large disk; needs root")
parser.add_argument("--host-cores", type=float, nargs=len(HOSTS), default=[], help="limits each host instead")
parser.add_argument("--only", default="", help="a pattern for the queries' names")
parser.add_argument("--keep", action="store_true", help="the cluster's logs, even if every answer is right")
parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
arguments = parser.parse_args()
if arguments.inside:
    main(arguments)
sys.exit(subprocess.call([*PRIVATE_NAMESPACES, sys.executable, *sys.argv, "--inside"]))
