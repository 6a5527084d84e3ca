#!/usr/bin/env python3
"""mixed_builds.py OLD NEW [--scripts [PATTERN] | --stopped]

Rolls a busy cluster from the program OLD onto NEW host by host, back, and forward again, and then raises its version. Each kind of
work that OLD can do runs all the while through every coordinator. Exits with 10 after a wrong answer, a lost or doubled row, an error
that is not retryable, or if the coordinators' catalogs differ. It needs both programs, so the tests do not run it.

With --scripts it runs the tests' SQL scripts instead, on a cluster that is half upgraded. A statement to which both programs give
one answer must have it there too. With --stopped, OLD logs a commit that is too large for it to replicate, and NEW must migrate and open that folder.
That needs 220bd883 as OLD. The other two need an OLD of cluster version 5.
"""

import argparse
import itertools
import os
import re
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from decimal import Decimal
from pathlib import Path

import psycopg

sys.dont_write_bytecode = True
TESTS = Path(__file__).resolve().parents[2] / "crates/cli/tests"
sys.path.insert(0, str(TESTS / "bugs"))
import rig

HOSTS = ["h0", "h1", "h2"]
RETRYABLE = {"40001", "57P01", "57P03"}
STAGE_SECONDS = 4
# 7e1e6aaf mostly refuses this, but by itself gave these right rows in 2 runs of 18.
OLD_ALSO_GIVES = {"SELECT * FROM (SELECT id, stop(-id) FROM t) q WHERE id IN (SELECT n FROM leg);": [repr((n, False)) for n in range(1, 9)]}
numbers = itertools.count(1)
acknowledged = set()
drawn = []


def expect(db, sql, rows):
    found = db.execute(sql).fetchall()
    assert found == rows, f"{sql} gave {found}, not {rows}"


def transfer(db, n):
    with db.transaction():
        db.execute(f"INSERT INTO entries VALUES ({n}, 5), ({-n}, -5)")
        db.execute(f"UPDATE accounts SET balance = balance + CASE id WHEN {n % 100} THEN 99 ELSE -1 END")
    acknowledged.add(n)


def audit(db, _):
    expect(db, "SELECT count(*), sum(balance), (SELECT coalesce(sum(amount), 0) FROM entries) FROM accounts", [(100, 0, 0)])


def statistics(db, _):
    wanted = [(Decimal("29.0115"), Decimal("833.25"), Decimal("16.8333"))]
    expect(db, "SELECT round(stddev(i), 4), round(var_pop(i::numeric), 2), round(avg(i / 3.0), 4) FROM fixed", wanted)
    frame = "OVER (ORDER BY i % 2 ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING EXCLUDE GROUP)"
    expect(db, f"SELECT sum(cardinality(a)) FROM (SELECT array_agg(i) {frame} a FROM (SELECT i FROM fixed ORDER BY i) s) w", [(5000,)])


def upsert(db, n):
    db.execute(f"CREATE TABLE keyed{n} (id int PRIMARY KEY, k int UNIQUE); INSERT INTO keyed{n} VALUES (1, 1)")
    with db.transaction():
        db.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
        db.execute(f"INSERT INTO keyed{n} SELECT i, i FROM fixed ON CONFLICT DO NOTHING")
        db.execute(f"INSERT INTO keyed{n} VALUES (2, 0) ON CONFLICT (id) DO UPDATE SET k = excluded.k")
    expect(db, f"SELECT count(*), sum(k) FROM keyed{n}", [(100, 5048)])
    db.execute(f"DROP TABLE keyed{n}")


def draw(db, n):
    db.execute("CREATE SEQUENCE IF NOT EXISTS tickets")
    with db.transaction():
        if n % 3 == 0:
            db.execute(f"ALTER SEQUENCE tickets MAXVALUE {10**12 + n}")
        values = [value for value, in db.execute("SELECT nextval('tickets') FROM generate_series(1, 3)")]
    drawn.extend(values)


def lock(db, n):
    db.execute(f"CREATE TABLE locked{n} (i int); SET lock_timeout = '1min'")
    with db.transaction():
        for mode in ["ROW SHARE", "SHARE UPDATE EXCLUSIVE", "SHARE", "SHARE ROW EXCLUSIVE"]:
            db.execute(f"SAVEPOINT s; LOCK locked{n} IN {mode} MODE; ROLLBACK TO s")
    db.execute(f"VACUUM locked{n}")
    db.execute(f"DROP TABLE locked{n}")


def define(db, n):
    db.execute(f"""CREATE SCHEMA s{n}; SET LOCAL search_path = s{n};
        CREATE TABLE owner (id int PRIMARY KEY, name text CHECK (name <> '') NO INHERIT);
        CREATE TABLE charge (day int, owner int, price int DEFAULT 1) DISTRIBUTED BY (day) PARTITION BY RANGE (day);
        CREATE TABLE march (day int NOT NULL, owner int, price int CONSTRAINT paid CHECK (price > 0)) DISTRIBUTED BY (day);
        COMMENT ON CONSTRAINT paid ON march IS 'No credits';
        ALTER TABLE charge ATTACH PARTITION march FOR VALUES FROM (0) TO (10);
        ALTER TABLE ONLY charge ALTER price SET DEFAULT 2;
        ALTER TABLE charge ADD FOREIGN KEY (owner) REFERENCES owner ON DELETE SET NULL (owner) NOT VALID;
        CREATE VIEW named AS SELECT id, name FROM owner GROUP BY id;
        CREATE VIEW priced AS SELECT (c).price FROM charge c;
        INSERT INTO charge (day) VALUES (1)""")
    expect(db, f"TABLE s{n}.priced", [(2,)])
    if n % 5:
        db.execute(f"DROP SCHEMA s{n} CASCADE")


def reject(db, n):
    db.execute(f"CREATE TABLE loaded{n} (i int)")
    with db.cursor().copy(f"COPY loaded{n} FROM STDIN LOG ERRORS SEGMENT REJECT LIMIT 5") as copy:
        copy.write("1\nx\n")
    expect(db, f"SELECT count(*) FROM loaded{n}_errors", [(1,)])
    db.execute(f"DROP TABLE loaded{n}, loaded{n}_errors")


def load_through_link(db, _):
    db.execute("COPY linked FROM 'latest/*.csv' (FORMAT csv, FILE_LOG 'public.linked_files')")
    expect(db, "SELECT count(*) FROM linked", [(1,)])


WORK = [transfer, audit, statistics, upsert, draw, lock, define, reject, load_through_link]
CATALOG = """SELECT n.nspname, c.relname, pg_get_viewdef(c.oid), (SELECT array_agg(attname::text ORDER BY attnum) FROM pg_attribute WHERE attrelid = c.oid),
        (SELECT array_agg(replace(pg_get_constraintdef(k.oid), ' NOT ENFORCED', '') || coalesce(obj_description(k.oid, 'pg_constraint'), '') ORDER BY conname) FROM pg_constraint k WHERE conrelid = c.oid),
        (SELECT array_agg(pg_get_expr(adbin, adrelid) ORDER BY adnum) FROM pg_attrdef WHERE adrelid = c.oid)
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid >= 16384 ORDER BY 1, 2"""


def command(cluster, *words):
    done = cluster.command(*words, timeout=600)
    assert done.returncode == 0, done.stderr


def leader(cluster):
    return cluster.processes(role="coordinator")[0]["host"]


def roll(cluster, host, program):
    """Without a program, it only takes the host's roles away for a moment."""
    command(cluster, "drain", "--host", host)
    if program:
        cluster.signal(cluster.processes(host=host))
        time.sleep(1)
        cluster.program = program
        cluster.up()
    command(cluster, "undrain", "--host", host)


def can_do(cluster, work):
    with cluster.connect() as db:
        try:
            work(db, next(numbers))
            return True
        except psycopg.Error as error:
            print(f"left out {work.__name__}, for which the old program gives {error.sqlstate}")
            return False


def under_load(old, new):
    faults = Counter()
    done = Counter()
    stage = "on the old program"
    stop = threading.Event()

    def client(cluster, host, repertoire):
        db = None
        for work in itertools.takewhile(lambda _: not stop.is_set(), itertools.cycle(repertoire)):
            try:
                db = db if db and not db.closed else cluster.connect(on=host)
                work(db, next(numbers))
                done[work.__name__] += 1
            except (psycopg.Error, AssertionError) as error:
                state = getattr(error, "sqlstate", None)
                if state not in RETRYABLE and not (state is None and isinstance(error, psycopg.OperationalError)):
                    faults[f"{stage}, through {host}, {work.__name__}: {state} {re.sub('[0-9]{2,}', 'N', str(error))}"] += 1
                done[state or "disconnected"] += 1
                time.sleep(0.1)

    with ExitStack() as stack:
        files = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = stack.enter_context(rig.Cluster("--load-folder", files, hosts=3, segments_per_host=1, program=old))
        clients = stack.enter_context(ThreadPoolExecutor(9))
        stack.callback(stop.set)
        day = files / "day"
        day.mkdir(parents=True)
        (day / "a.csv").write_text("1\n")
        os.symlink("day", day.with_name("latest"))
        cluster.connect().execute("""CREATE TABLE accounts AS SELECT i AS id, 0 AS balance FROM generate_series(0, 99) i;
            CREATE TABLE entries (id int, amount int); CREATE TABLE linked (i int);
            CREATE TABLE fixed AS SELECT i::bigint FROM generate_series(1, 100) i""")
        able = [work for work in WORK if can_do(cluster, work)]
        running = [clients.submit(client, cluster, host, able[n::3]) for host in HOSTS for n in range(3)]
        for program, name in [(new, "forward"), (old, "back"), (new, "forward again")]:
            # Each build gets to lead a standby of the other.
            hosts = sorted(HOSTS, key=leader(cluster).__eq__)
            for host, restart in [(hosts[0], program), (hosts[1], program), (hosts[2], None), (hosts[2], program)]:
                stage = f"{name}, {'restarting' if restart else 'draining'} {host}"
                print(stage, flush=True)
                roll(cluster, host, restart)
                time.sleep(STAGE_SECONDS)
        stage = "raising the version"
        command(cluster, "raise-version")
        time.sleep(2 * STAGE_SECONDS)
        stop.set()
        for future in running:
            future.result()

        db = cluster.connect()
        audit(db, 0)
        stored = Counter(id for id, in db.execute("SELECT id FROM entries WHERE id > 0"))
        faults["an acknowledged entry is missing"] += len(acknowledged - set(stored))
        faults["an entry is doubled"] += sum(count > 1 for count in stored.values())
        faults["a sequence gave a value twice"] += len(drawn) - len(set(drawn))
        catalogs = [cluster.connect(on=host).execute(CATALOG).fetchall() for host in HOSTS]
        faults["the coordinators' catalogs differ"] += catalogs != [catalogs[0]] * 3
        faults["a process panicked"] += cluster.logs().count("panicked")
    print(dict(done))
    return [f"{count} times: {fault}" for fault, count in faults.items() if count]


HUNG = "a minute without an answer"


def statements(script):
    """Each ends with a semicolon at the end of a line, outside dollar quotes. Those that copy through the client are left out."""
    text = ""
    for line in script.read_text().splitlines(keepends=True):
        text += "" if line.startswith("--") else line
        if text.rstrip().endswith(";") and len(re.findall(r"\$[a-z]*\$", text)) % 2 == 0:
            if not re.search(r"(FROM|TO) STD(IN|OUT)", text, re.IGNORECASE):
                yield text.strip()
            text = ""


def answers(cluster, host, script):
    """They end at a statement that has run for a minute and failed, since the old program may never finish the rest either."""

    def answer(sql):
        with suppress(Exception):
            outcome = rig.attempt(db, sql)
            return outcome if isinstance(outcome, str) else sorted(map(repr, outcome))

    with closing(cluster.connect(on=host)) as db:
        db.execute(f"CREATE SCHEMA {script.stem}; SET search_path = {script.stem}; SET statement_timeout = '1min'")
        found = []
        for sql in statements(script):
            began = time.monotonic()
            found.append(answer(sql))
            if time.monotonic() - began > 59 and found[-1] in ("57014", "disconnected", None):
                return [*found[:-1], HUNG]
        return found


def by_scripts(old, new, pattern):
    scripts = sorted((TESTS / "sql/scripts").glob(f"{pattern}.sql"))

    def run(of_leader, of_others):
        """The sessions are on the leader."""
        program = old if old in (of_leader, of_others) else new
        with rig.Cluster(hosts=3, segments_per_host=1, program=program) as cluster, ThreadPoolExecutor(4) as sessions:
            if of_leader != of_others:
                for host in ["h0"] if of_leader == new else ["h1", "h2"]:
                    roll(cluster, host, new)
            while leader(cluster) != "h0":
                roll(cluster, leader(cluster), None)
            return list(sessions.map(lambda script: answers(cluster, "h0", script), scripts))

    of_old = run(old, old)
    of_new = run(new, new)
    faults = [f"{script.name}: the new program hangs by itself" for script, will_be in zip(scripts, of_new) if HUNG in will_be]
    for through, programs in [("new", (new, old)), ("old", (old, new))]:
        for script, *outcomes in zip(scripts, of_old, of_new, run(*programs)):
            for sql, was, will_be, mixed in zip(statements(script), *outcomes):
                if was == HUNG:
                    print(f"{script.name} is compared only up to where the old program hangs: {sql[:300]}")
                    break
                if through == "new" and "pg_get_constraintdef" in sql and isinstance(mixed, list):
                    # Until the raise a foreign key is a hint, and only the new program says so.
                    mixed = [row.replace(" NOT ENFORCED", "") if "FOREIGN KEY" in row else row for row in mixed]
                if through == "old" and sql in OLD_ALSO_GIVES and mixed == OLD_ALSO_GIVES[sql]:
                    continue
                # What both refuse may instead have to wait for the raise. Any other outcome is a fault.
                if mixed == HUNG or was == will_be != mixed and (was, mixed) != ("0A000", "55000"):
                    if isinstance(mixed, list) and isinstance(was, list):
                        mixed, was = list(Counter(mixed) - Counter(was)), list(Counter(was) - Counter(mixed))
                    faults.append(f"{script.name}, through the {through} program: {sql[:300]}\n  {str(mixed)[:400]}, not {str(was)[:400]}")
    return faults


def after_too_large_a_commit(old, new):
    days = 32_000
    with rig.Cluster(hosts=3, segments_per_host=1, program=old) as cluster:
        db = cluster.connect(on=leader(cluster))
        db.execute(f"CREATE TABLE sale (id int, day int) DISTRIBUTED BY (id) PARTITION BY RANGE (day) (START (0) END ({days}) EVERY (1))")
        db.execute("BEGIN")
        for day in range(days, days + 240):
            db.execute(f"CREATE TABLE sale_{day} PARTITION OF sale FOR VALUES FROM ({day}) TO ({day + 1}); INSERT INTO sale VALUES (1, {day})")
        commit = threading.Thread(target=rig.attempt, args=(db, "COMMIT"), daemon=True)
        commit.start()
        commit.join(30)
        if not commit.is_alive():
            rig.undecided("the commit ended")
        cluster.signal(cluster.processes())
        time.sleep(1)
        cluster.program = new
        command(cluster, "raise-version")
        try:
            cluster.up()
        except RuntimeError as error:
            return [str(error)]
        rows = rig.attempt(cluster.connect(), "WITH added AS (INSERT INTO sale VALUES (0, 0)) SELECT count(*) FROM sale")
        return [] if rows in ([(0,)], [(240,)]) else [f"the table has {rows}"]


parser = argparse.ArgumentParser(usage=__doc__)
parser.add_argument("programs", nargs=2, type=lambda name: str(Path(name).resolve()))
parser.add_argument("--scripts", nargs="?", const="*")
parser.add_argument("--stopped", action="store_true")
options = parser.parse_args()
if options.scripts:
    found = by_scripts(*options.programs, options.scripts)
elif options.stopped:
    found = after_too_large_a_commit(*options.programs)
else:
    found = under_load(*options.programs)
rig.verdict(found, "\n".join(found) or "nothing went wrong")
