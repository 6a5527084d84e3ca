#!/usr/bin/env python3
"""Runs PostgreSQL's isolation specs on Ledgerline and on PostgreSQL 15, and compares what each step gives and what the tables hold.

    isolation.py CHECKOUT/src/test/isolation/specs [--only merge-update] [--most 40]

Ledgerline may lock a table where PostgreSQL locks rows, so a step may wait longer, and its session's later steps wait with it. A
permutation therefore passes if PostgreSQL gives the same either for the steps as they are written, or in the order in which Ledgerline
ended them. A step that Ledgerline refuses (0A000), or fails with a retryable error, is made to fail on PostgreSQL too, so that the
rest is still compared. Both get REPEATABLE READ for SERIALIZABLE, and neither gets a statement of the setup that the other refuses, or a
setting that Ledgerline lacks, or the columns that locate a row. Neither is given the setup's foreign keys, and random() is a constant.
The list may demand that a permutation agrees when PostgreSQL runs whole sessions in the order of their commits.

It prints each difference and the count of each verdict, and exits with 1 if more of a spec's permutations differ than isolation-differences.txt allows.
The specs' expected outputs are not used. PostgreSQL is used by a role that is no superuser.
"""

import argparse
import random
import re
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path

import psycopg

sys.path.append(str(Path(__file__).resolve().parents[1]))

import servers

DIFFERENCES = Path(__file__).with_name("isolation-differences.txt")
RETRYABLE, REFUSED = {"40001", "40P01"}, "0A000"
SERIAL = "DIFFERENT, but same as the transactions in the order of their commits"
# A step is taken to wait once it has been seen to for so many looks in a row, or has run for this long.
LOOKS, LOOK_SECONDS, MAX_STEP_SECONDS = 6, 0.02, 3
TOKEN = re.compile(r'#[^\n]*|(\{.*?\}(?=[ \t]*(?:#[^\n]*)?(?:\n|$))|"[^"]*"|\([^)]*\)|\w+)', re.DOTALL)
STATEMENT = re.compile(r"(?:--[^\n]*|'[^']*'|(\$\w*\$).*?\1|[^;])+", re.DOTALL)


@dataclass
class Session:
    setup: str = ""
    steps: list = field(default_factory=list)


class Spec:
    def __init__(self, text):
        self.setup, self.teardown, self.sessions, self.written = [], "", [], []
        self.steps = {}
        """Each step's session, by its position, and its SQL."""
        tokens = iter([token for token in TOKEN.findall(text) if token and token[0] != "("])

        def sql():
            return re.sub("serializable", "REPEATABLE READ", next(tokens)[1:-1].strip(), flags=re.IGNORECASE)

        for token in tokens:
            if token == "permutation":
                self.written.append([])
            elif self.written:
                self.written[-1].append(token.strip('"'))
            elif token == "session":
                next(tokens)
                self.sessions.append(Session())
            elif token == "step":
                name = next(tokens).strip('"')
                self.steps[name] = (len(self.sessions) - 1, sql())
                self.sessions[-1].steps.append(name)
            elif token == "setup" and self.sessions:
                self.sessions[-1].setup = sql()
            elif token == "setup":
                # A table needs a column here.
                statements = re.sub(r"(CREATE TABLE \w+) \(\)", r"\1 (unused int)", sql())
                self.setup += [found[0] for found in STATEMENT.finditer(statements) if found[0].strip()]
            elif self.sessions:
                sql()
            else:
                self.teardown = sql()

    def permutations(self, most):
        """Those that are written, or else interleavings of the sessions. If there are too many, always the same sample."""
        draw = random.Random(0)
        if self.written:
            return self.written if len(self.written) <= most else draw.sample(self.written, most)
        turns = [position for position, session in enumerate(self.sessions) for _ in session.steps]
        orders = sorted({tuple(draw.sample(turns, len(turns))) for _ in range(most)})
        return [[next(steps[turn]) for turn in order] for order in orders for steps in [[iter(it.steps) for it in self.sessions]]]


def ask(connection, sql):
    """The tag and the rows, in any order, of the last statement, but no plan. Or else the SQLSTATE."""
    if connection.closed:
        return "lost"
    result = connection.pgconn.exec_(sql.encode())
    if result.status == psycopg.pq.ExecStatus.FATAL_ERROR:
        return (result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) or b"lost").decode()
    rows = [tuple(result.get_value(row, column) for column in range(result.nfields)) for row in range(result.ntuples)]
    return result.command_status, [] if result.command_status == b"EXPLAIN" else sorted(rows, key=repr)


class Server:
    def __init__(self, dsn):
        self.dsn = dsn
        self.control = self.connect()

    def connect(self):
        return psycopg.connect(self.dsn, autocommit=True, options="-c statement_timeout=30s")

    def empty(self, spec):
        ask(self.control, "ROLLBACK")
        for statement in STATEMENT.finditer(spec.teardown):
            ask(self.control, statement[0])
        own = "nspname NOT LIKE 'pg\\_%' AND nspname NOT IN ('information_schema', 'ledgerline')"
        for (schema,) in self.control.execute(f"SELECT quote_ident(nspname) FROM pg_namespace WHERE {own}").fetchall():
            self.control.execute(f"DROP SCHEMA {schema} CASCADE")
        self.control.execute("RESET ALL; CREATE SCHEMA public; GRANT ALL ON SCHEMA public TO PUBLIC")

    def tables(self):
        own = "SELECT oid::regclass::text FROM pg_class WHERE relkind IN ('r', 'p') AND relnamespace = 'public'::regnamespace AND relname !~ 'pid$'"
        return {f"table {name}": ask(self.control, f"TABLE {name}") for (name,) in self.control.execute(own).fetchall()}

    def waiting(self):
        return {pid for (pid,) in self.control.execute("SELECT pid FROM pg_stat_activity WHERE wait_event_type = 'Lock'")}

    def run(self, spec, steps, failures):
        """`steps` are each a number and a name. Returns their answers by number, in the order of their ends, and then the tables."""
        for statement in spec.setup:
            ask(self.control, statement)
        # The specs test the row locks of foreign keys, which Ledgerline does not take.
        for table, key in self.control.execute("SELECT conrelid::regclass::text, conname FROM pg_constraint WHERE contype = 'f'").fetchall():
            ask(self.control, f"ALTER TABLE {table} DROP CONSTRAINT {key}")
        for (role,) in self.control.execute("SELECT rolname FROM pg_roles WHERE rolname LIKE 'regress%'").fetchall():
            ask(self.control, f"GRANT {role} TO ledgerline")
        answers, running, due = {}, {}, list(steps)
        with ExitStack() as stack:
            connections = [stack.enter_context(self.connect()) for _ in spec.sessions]
            pool = stack.enter_context(ThreadPoolExecutor(len(connections)))
            for position, session in enumerate(spec.sessions):
                answers[f"setup {position}"] = ask(connections[position], session.setup)

            def take_step(number, connection, sql):
                if number in failures:
                    sql = "ROLLBACK" if re.fullmatch(r"(COMMIT|END);?", sql, re.IGNORECASE) else "SELECT 1 / 0"
                answer = ask(connection, sql)
                answers[number] = failures.get(number, answer)

            def settle():
                """Returns once every step that is running waits."""
                deadline, looks = time.monotonic() + MAX_STEP_SECONDS, 0
                while running and looks < LOOKS and time.monotonic() < deadline:
                    ended, _ = wait(running.values(), LOOK_SECONDS, "FIRST_COMPLETED")
                    for position in [position for position, step in running.items() if step in ended]:
                        running.pop(position).result()
                    all_wait = not ended and {connections[it].info.backend_pid for it in running} <= self.waiting()
                    looks = looks + 1 if all_wait else 0

            while due or running:
                if step := next((step for step in due if spec.steps[step[1]][0] not in running), None):
                    due.remove(step)
                    position, sql = spec.steps[step[1]]
                    running[position] = pool.submit(take_step, step[0], connections[position], sql)
                elif not wait(running.values(), 2, "FIRST_COMPLETED").done:
                    # A session with no more steps may have left its transaction open.
                    for position in set(range(len(connections))) - set(running):
                        ask(connections[position], "ROLLBACK; SELECT pg_advisory_unlock_all()")
                settle()
            for connection in connections:
                ask(connection, "ROLLBACK")
        answers |= self.tables()
        self.empty(spec)
        return answers


def keep_portable_setup(spec, ours, theirs):
    kept = []
    for statement in spec.setup:
        if not isinstance(ask(ours.control, statement), str):
            if not isinstance(ask(theirs.control, statement), str):
                kept.append(statement)
    spec.setup = kept
    for server in (ours, theirs):
        server.empty(spec)


def without_unknown_settings(text, ours):
    is_known = lambda setting: ask(ours.control, f"SHOW {setting}") != "42704"
    return re.sub(r"(?<=[{;])\s*SET (?:LOCAL )?(\w+_\w+) *(?:=|TO) *[^;}]+(?:;|(?=}))", lambda it: it[0] if is_known(it[1]) else "", text, flags=re.IGNORECASE)


def in_order_of_commits(spec, ends, got):
    """Each session's steps together, up to its COMMIT. What it does afterwards comes last, as does a session that did not commit."""
    commits = {spec.steps[name][0]: position for position, (number, name) in reversed(list(enumerate(ends))) if got[number] == (b"COMMIT", [])}
    turn = lambda position, name: commit if position <= (commit := commits.get(spec.steps[name][0], -1)) else len(ends)
    return [step for _, step in sorted(enumerate(ends), key=lambda it: turn(it[0], it[1][1]))]


def is_serial(spec, steps, got, expected):
    """The same sessions must fail in the same way, though at other steps. The other sessions and the tables must agree in everything."""

    def failures(answers):
        return {(spec.steps[name][0], answers[number]) for number, name in steps if isinstance(answers[number], str) and answers[number] != "25P02"}

    losers = {session for session, _ in failures(got)}
    is_compared = lambda key: isinstance(key, str) or spec.steps[steps[key][1]][0] not in losers
    return failures(got) == failures(expected) and all(got.get(key) == expected.get(key) for key in {**got, **expected} if is_compared(key))


def compare(spec, names, ours, theirs):
    """Returns the verdict, and lines that describe a difference."""
    steps = list(enumerate(names))
    got = ours.run(spec, steps, {})
    failures = {number: answer for number, answer in got.items() if isinstance(answer, str) and answer in {*RETRYABLE, REFUSED}}
    if any(isinstance(number, str) for number in failures):
        return "refused", []
    verdict = "refused" if REFUSED in failures.values() else "retryable" if failures else "same"
    if got == (expected := theirs.run(spec, steps, failures)):
        return verdict, []
    # Of two writers of one key, the second hears at its COMMIT, where PostgreSQL has it wait and fail.
    tables = [key for key in got if isinstance(key, str)]
    losers = lambda answers: {spec.steps[name][0] for number, name in steps if answers[number] == "23505"}
    if losers(got) and losers(got) == losers(expected) and all(got[key] == expected.get(key) for key in tables):
        return "same, with 23505 at COMMIT", []
    ends = [steps[number] for number in got if isinstance(number, int)]
    if ends != steps and got == (expected := theirs.run(spec, ends, failures)):
        return f"{verdict}, after waiting", []
    label = lambda key: f"{names[key]}: {' '.join(spec.steps[names[key]][1].split())[:200]}" if isinstance(key, int) else key
    lines = [f"ended in the order {' '.join(name for _, name in ends)}; failed: { {names[it]: state for it, state in failures.items()} }"]
    for key in [key for key in {**got, **expected} if got.get(key) != expected.get(key)]:
        lines += [label(key), f"  Ledgerline: {str(got.get(key))[:400]}", f"  PostgreSQL: {str(expected.get(key))[:400]}"]
    return SERIAL if is_serial(spec, steps, got, theirs.run(spec, in_order_of_commits(spec, ends, got), failures)) else "DIFFERENT", lines


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("specs", type=Path, help="the folder")
    parser.add_argument("--only", nargs="+", help="the specs' names")
    parser.add_argument("--most", type=int, default=60, help="permutations of one spec")
    servers.add_cluster_options(parser)
    parser.set_defaults(hosts="3", segments_per_host="1")
    args = parser.parse_args()
    entries = [line.split() for line in DIFFERENCES.read_text().splitlines() if line and not line.startswith("#")]
    listed = Counter({name: int(count) for name, count, *_ in entries})
    must_be_serial = {name for name, *rest in entries if "serial" in rest}
    totals = Counter()
    with servers.ledgerline(args) as cluster, servers.postgres() as superuser_dsn:
        with psycopg.connect(superuser_dsn, autocommit=True) as superuser:
            superuser.execute("CREATE ROLE ledgerline LOGIN CREATEROLE IN ROLE pg_read_all_stats")
            superuser.execute("CREATE DATABASE ledgerline OWNER ledgerline")
        ours, theirs = Server(cluster.dsn), Server(f"{superuser_dsn} user=ledgerline dbname=ledgerline")
        for file in sorted(file for file in args.specs.glob("*.spec") if not args.only or file.stem in args.only):
            text = file.read_text().replace(" tableoid::regclass, ctid,", "").replace("random()", "(0.5::float8)")
            spec, verdicts = Spec(without_unknown_settings(text, ours)), Counter()
            keep_portable_setup(spec, ours, theirs)
            for names in spec.permutations(args.most):
                verdict, lines = compare(spec, names, ours, theirs)
                if lines and verdicts["listed"] < listed[file.stem] and (verdict == SERIAL or file.stem not in must_be_serial):
                    verdict = "listed"
                elif lines:
                    print(f"{file.stem}: {' '.join(names)}", *lines, sep="\n    ")
                verdicts[verdict] += 1
            print(f"== {file.stem}: {dict(verdicts)}", flush=True)
            totals += verdicts
        faults = cluster.panics() + ["a process died"] * cluster.has_lost_a_process()
    print(dict(totals), *faults, sep="\n")
    sys.exit(bool(totals["DIFFERENT"] or totals[SERIAL] or faults))


if __name__ == "__main__":
    main()
