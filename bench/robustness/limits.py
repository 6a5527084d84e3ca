#!/usr/bin/env python3
"""LEDGERLINE=PROGRAM limits.py [CASE...]

Drives each thing that grows until it is refused with 54000. There, while the old snapshot is still held, it restarts a host and
then replaces its disk. It kills and restarts every process, and replaces the other disks, so that every row comes from a rebuilt copy.
Exits with 10 if a row differs, a process passes its cap or dies by itself, the cluster does not heal, or dropping tables makes no room.
"""

import itertools
import shutil
import sys
import time
from contextlib import contextmanager
from pathlib import Path

import psycopg

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "crates/cli/tests/bugs"))
import rig

DAYS = 3650
# Every row has one key, so one segment takes them all.
DAILY = f"DISTRIBUTED BY (k) PARTITION BY RANGE (day) (START (0) END ({DAYS}) EVERY (1))"
HEALING_SECONDS = 1800


def accepts(db, sql):
    try:
        db.execute(sql)
        return True
    except (psycopg.errors.ProgramLimitExceeded, psycopg.errors.TooManyColumns) as refusal:
        print(f"  refused: {refusal.diag.message_primary}", flush=True)
        return False


def fill(db, statement):
    """Runs `statement(0)`, `statement(1)` and so on, and returns how many were accepted."""
    return next(n for n in itertools.count() if not accepts(db, statement(n)))


def daily_rows(table, value, days=DAYS):
    return f"INSERT INTO {table} (k, day, n) SELECT 0, day, {value} FROM generate_series(0, {days - 1}) day"


def totals(table):
    return f"SELECT count(*), coalesce(sum(n), 0) FROM {table}"


# Each case returns queries with the rows that they must give. It calls `hold` to have an old snapshot kept.
# Or it returns a function that does so, to be called while the mirror is away.


def partitions(db, _):
    tables = fill(db, lambda n: f"CREATE TABLE t{n} (k int, day int, n int) {DAILY}")
    filled = fill(db, lambda n: daily_rows(f"t{n}", n))
    print(f"  {tables * DAYS} partitions, of which {filled * DAYS} have a file")
    return {totals(f"t{n}"): (DAYS, n * DAYS) if n < filled else (0, 0) for n in range(tables)}


def columns(db, _):
    more = ", ".join(f"c{n} bigint DEFAULT {n}" for n in range(1597))
    db.execute(f"CREATE TABLE t0 (k int, day int, n int, {more}) {DAILY}")
    assert not accepts(db, "ALTER TABLE t0 ADD one_more int")
    days = next(days for days in itertools.count(1800, -365) if accepts(db, daily_rows("t0", 1, days)))
    tables = fill(db, lambda n: f"CREATE TABLE t{n + 1} (k int, day int, n int, {more})")
    print(f"  {tables} tables of 1,600 columns, and {days} files in one commit")
    return {"SELECT count(*), sum(c1596) FROM t0": (days, 1596 * days), totals(f"t{tables}"): (0, 0)}


def files(db, hold):
    db.execute(f"CREATE TABLE t0 (k int, day int, n int) {DAILY}")
    hold()
    loads = fill(db, lambda n: daily_rows("t0", n))
    # The last of the room is kept for writes of few files.
    few = 7
    small = few * fill(db, lambda n: f"INSERT INTO t0 SELECT 0, ({n * few} + i) % {DAYS}, 1 FROM generate_series(1, {few}) i")
    print(f"  {loads * DAYS + small} files")
    return {totals("t0"): (loads * DAYS + small, sum(range(loads)) * DAYS + small)}


def other_files(db, hold):
    """While the mirror is away, every file is replaced. So the two manifests that it then holds have nothing in common."""

    def fill_to_the_last(db):
        db.execute(f"CREATE TABLE t0 (k int, day int, n int) {DAILY}; CREATE TABLE t1 (k int, day int, n int) {DAILY.replace(str(DAYS), '7')}")
        hold()
        loads = fill(db, lambda _: daily_rows("t0", 1)) * DAYS
        small = fill(db, lambda _: daily_rows("t1", 1, 7)) * 7
        print(f"  {loads + small} files", flush=True)
        return {totals("t0"): (loads, loads), totals("t1"): (small, small)}

    def meanwhile(db):
        db.execute("DROP TABLE t0, t1")
        # The room comes back once the horizon has passed the drop.
        hold()
        time.sleep(20)
        return fill_to_the_last(db)

    fill_to_the_last(db)
    return meanwhile


def deletes(db, hold):
    rows = 2000
    db.execute(f"CREATE TABLE t0 (k int, day int, n int) {DAILY}")
    db.execute(f"INSERT INTO t0 SELECT 0, n / {rows}, n % {rows} FROM generate_series(0, {DAYS * rows - 1}) n")
    hold()
    gone = fill(db, lambda n: f"DELETE FROM t0 WHERE n = {n}")
    print(f"  {gone * DAYS} deletes")
    return {totals("t0"): ((rows - gone) * DAYS, sum(range(gone, rows)) * DAYS)}


def statements(db, hold):
    # Each statement reads all that came before it, so narrow ones alone would take hours to reach the limit.
    days, narrow = 1000, 2000
    db.execute(f"CREATE TABLE t0 (k int, day int, n int) {DAILY}; {daily_rows('t0', 0, days)}")
    hold()
    db.execute("BEGIN")
    for _ in range(narrow):
        db.execute("INSERT INTO t0 VALUES (0, 0, NULL)")
    updates = fill(db, lambda _: "SAVEPOINT s; UPDATE t0 SET n = n + 1 WHERE n >= 0; RELEASE s")
    db.execute("ROLLBACK TO s")
    print(f"  {narrow + updates} statements in one transaction")
    return {totals("t0"): (days + narrow, updates * days) if accepts(db, "COMMIT") else (days, 0)}


def dropped_storages(db, hold):
    db.execute(f"CREATE TABLE t0 (k int, day int, n int) {DAILY}")
    hold()
    truncates = fill(db, lambda n: f"TRUNCATE t0; {daily_rows('t0', n, 100)}")
    print(f"  {truncates * DAYS} dropped storages")
    return {totals("t0"): (100, 100 * (truncates - 1))}


CASES = [partitions, columns, files, other_files, deletes, statements, dropped_storages]


@contextmanager
def step(cluster, name):
    """The caller first kills and restarts whatever is to be."""
    began = time.monotonic()
    assert cluster.heal(HEALING_SECONDS), f"{name}: the cluster did not heal"
    healed = time.monotonic()
    yield
    peaks = {}
    for process in cluster.processes():
        peak = rig.peak_mib(process) or 0
        assert peak <= process["memory_cap_bytes"] >> 20, f"{name}: {process['role']} reached {peak} MiB"
        peaks[process["role"]] = max(peak, peaks.get(process["role"], 0))
    exits = [line for line in cluster.logs().splitlines() if "panicked" in line or " ended (" in line]
    assert not exits, f"{name}: {exits[0]}"
    print(f"  {name}: healthy in {healed - began:.0f} s, done in {time.monotonic() - healed:.0f} s, peaks {peaks}", flush=True)


def check(cluster, wanted):
    with cluster.connect() as db:
        for query, row in wanted.items():
            found = db.execute(query).fetchone()
            assert found == row, f"{query} gave {found}, not {row}"


def kill(cluster, **having):
    processes = cluster.processes(**having)
    cluster.signal(processes)
    while any(rig.peak_mib(process) for process in processes):
        time.sleep(0.1)
    # A process closes its sockets after it has freed its memory.
    time.sleep(3)


def replace_disk(cluster, host):
    kill(cluster, host=host)
    shutil.rmtree(cluster.dir / host)


def run(case):
    with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE probe AS SELECT 0 AS k DISTRIBUTED BY (k)")
        mirror = cluster.processes(role="mirror", segment=db.execute("SELECT gp_segment_id FROM probe").fetchone()[0])[0]["host"]
        others = sorted({"h0", "h1", "h2"} - {mirror})
        report = cluster.connect(on=others[0])
        with step(cluster, "filling"):
            wanted = case(db, lambda: report.execute("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE probe"))
            check(cluster, {} if callable(wanted) else wanted)
        # A copy that has missed a commit holds two manifests for a moment, its own and the one that it fetches.
        kill(cluster, host=mirror)
        with cluster.connect(on=others[0]) as db:
            assert any(rig.attempt(db, "DELETE FROM probe") in ("DELETE 1", "54000") or time.sleep(1) for _ in range(60))
            wanted = wanted(db) if callable(wanted) else wanted
        with step(cluster, f"the return of {mirror}"):
            check(cluster, wanted)
        replace_disk(cluster, mirror)
        with step(cluster, f"a new disk on {mirror}"):
            check(cluster, wanted)
        kill(cluster)
        with step(cluster, "a restart of everything"):
            check(cluster, wanted)
        for host in others:
            replace_disk(cluster, host)
            with step(cluster, f"a new disk on {host}"):
                check(cluster, wanted)
        with step(cluster, "making room"), cluster.connect() as db:
            for (table,) in db.execute("SELECT relname FROM pg_class WHERE relname ~ '^t[0-9]+$'").fetchall():
                db.execute(f"DROP TABLE {table}")
            again = f"CREATE TABLE t0 (k int, day int, n int) {DAILY}; {daily_rows('t0', 1)}"
            assert any(accepts(db, again) or time.sleep(2) for _ in range(30)), "dropping tables made no room"


faults = []
for case in [case for case in CASES if case.__name__ in sys.argv[1:]] or CASES:
    print(case.__name__, flush=True)
    try:
        run(case)
    except (AssertionError, RuntimeError, psycopg.Error) as fault:
        faults.append(f"{case.__name__}: {getattr(fault, 'sqlstate', '')} {fault}")
rig.verdict(faults, "\n".join(faults) or "nothing went wrong")
