"""A client that runs each transaction on the cluster and on PostgreSQL, and compares every result and then every row."""

import re
import threading
import time
import traceback
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass, field
from datetime import UTC, datetime
from pathlib import Path
from random import Random
from typing import Any

import psycopg

from .schema import COLUMNS, CRATE_COLUMNS, LATER_STAGES, PARTIAL_KEY, PROTECTED, TABLES, TYPES, Family, digest, lines
from .statements import Statement, Statements

RETRYABLE = {None, "40001", "40P01", "57P01", "57P03", "08007", "53100"}
NEEDS_VERSION_4 = {"55000", "0A000", "42601", "42703", "42704"}
REFUSED = "0A000"
HISTORY_GONE = "72000"
STATEMENT_SECONDS = 120
PRESENT = {table: table for table in TABLES}

State = dict[str, str]
"""The checksum of each table."""


class Mismatch(Exception):
    pass


@dataclass
class Run:
    """What all lanes share."""

    dsn: str
    reference: str
    folder: Path
    is_version_3: bool
    has_filled_disk: bool = False
    ended: threading.Event = field(default_factory=threading.Event)
    tally: Counter[str] = field(default_factory=Counter)
    problems: Counter[str] = field(default_factory=Counter)

    def report(self, kind: str, detail: str) -> None:
        kind = re.sub(r"\b\d{1,4}\b|\d{6,}", "N", kind)
        self.problems[kind] += 1
        if self.problems[kind] <= 2:
            print(f"{timestamp(time.time())} PROBLEM {kind}\n  {detail}", flush=True)


@dataclass
class Commit:
    sent: float
    state: State
    answered: float = float("inf")


def timestamp(moment: float) -> str:
    return datetime.fromtimestamp(moment, UTC).isoformat(" ")


def connect(dsn: str, **options: Any) -> psycopg.Connection:
    return psycopg.connect(dsn, autocommit=True, connect_timeout=10, prepare_threshold=None, **options)


def execute(db: psycopg.Connection, sql: str, rows: list[tuple[object, ...]]) -> object:
    cursor = db.cursor()
    if sql.startswith("COPY"):
        with cursor.copy(sql) as copy:
            for row in rows:
                copy.write_row(row)
    elif rows:
        cursor.executemany(sql, rows, returning=True)
        return [result.rowcount for result in cursor.results()]
    else:
        cursor.execute(sql)
    return Counter(cursor.fetchall()) if cursor.description else cursor.rowcount


def difference(found: object, expected: object) -> str:
    if isinstance(found, Counter) and isinstance(expected, Counter):
        extra, missing = found - expected, expected - found
        return f"{extra.total()} extra {list(extra)[:4]}, {missing.total()} missing {list(missing)[:4]}"
    return f"{str(found)[:300]}, not {str(expected)[:300]}"


class Lane:
    def __init__(self, run: Run, family: Family, number: int, seed: int) -> None:
        self.name = f"{family.name}_{number}"
        self.run = run
        self.family = family
        self.number = number
        self.random = Random(f"{seed} {self.name}")
        self.statements = Statements(self.random, family, number)
        self.log = (run.folder / f"{self.name}.log").open("w", buffering=1)
        self.model = connect(run.reference)
        self.model.execute(f"CREATE SCHEMA {self.name}; SET search_path = {self.name}; {TYPES}")
        for stage, place in LATER_STAGES.items():
            self.model.execute(f"ALTER TYPE stage ADD VALUE '{stage}' {place}")
        for table, columns in family.definitions().items():
            index = PARTIAL_KEY if table == "crate" else f"CREATE INDEX ON {table} (ref)"
            self.model.execute(f"CREATE UNLOGGED TABLE {table} ({columns.removesuffix(' REFERENCES hot')}); {index}")
        self.commits = [Commit(0, self.state_in(self.model), 0)]
        self.began = time.time()
        self.is_in_doubt = False
        self.clone: tuple[str, float] | None = None
        """The table and the moment of the lane's clone."""
        self.db = self.connect_to(run.dsn)

    def connect_to(self, dsn: str) -> psycopg.Connection:
        options = f"-c search_path={self.family.name} -c statement_timeout={STATEMENT_SECONDS}s"
        return connect(dsn, dbname=self.family.database, options=options, load_balance_hosts="random", application_name=self.name)

    def state_in(self, db: psycopg.Connection, sources: dict[str, str] = PRESENT, is_bound: bool = False) -> State:
        mine = f"lane = {self.number}"
        if is_bound and "claim" in sources:
            sources = sources | {"claim": f"(SELECT * FROM {sources['claim']} WHERE {mine}) c"}
        (row,) = db.execute(digest(sources, self.number, "true" if is_bound else mine))
        return dict(zip(sources, row, strict=True))

    def check_past(self, what: str, state: State, earliest: float, latest: float) -> None:
        """The lane must have been in that state at some time between the two."""
        commits = list(self.commits)
        ends = [commit.answered for commit in commits[1:]] + [float("inf")]
        possible = [commit.state for commit, end in zip(commits, ends, strict=True) if commit.sent <= latest and end >= earliest]
        self.run.tally[what] += 1
        if not any(state.items() <= it.items() for it in possible):
            self.run.report(f"wrong rows in {what}", f"{self.name} at {timestamp(earliest)}: {state}, not {possible[:2]}")

    def note(self, text: object) -> None:
        print(timestamp(time.time())[11:23], text, file=self.log)

    def send(self, sql: str) -> None:
        self.note(sql)
        self.db.execute(sql)

    def both(self, sql: str) -> None:
        self.send(sql)
        self.model.execute(sql)

    def adopt_rows(self) -> None:
        """Begins anew from what the cluster has."""
        self.db = self.connect_to(self.run.dsn)
        self.model.rollback()
        self.model.execute(f"TRUNCATE {', '.join(TABLES)}")
        for table in TABLES:
            columns = {"hot": f"id, c{self.number}", "claim": "lane, ref", "crate": CRATE_COLUMNS}.get(table, COLUMNS)
            rows = self.db.execute(f"SELECT {columns} FROM {table}" + f" WHERE lane = {self.number}" * (table != "hot")).fetchall()
            execute(self.model, f"COPY {table} ({columns}) FROM STDIN", rows)
        self.commits = [Commit(0, self.state_in(self.model), 0)]
        self.began = time.time()
        self.clone = None

    def start(self) -> None:
        self.thread = threading.Thread(target=self.work, daemon=True)
        self.thread.start()

    def work(self) -> None:
        try:
            while not self.run.ended.is_set():
                try:
                    self.configure()
                    self.transact()
                    self.look_around()
                except psycopg.Error as error:
                    self.judge(error)
                self.settle()
                self.review()
        except Mismatch as mismatch:
            self.note(mismatch)
            self.run.report(f"wrong answer in {self.name}", str(mismatch))
        except Exception:
            self.run.report(f"{self.name} stopped", traceback.format_exc())
        self.db.close()

    def is_excused(self, error: psycopg.Error) -> bool:
        if error.sqlstate == HISTORY_GONE:
            return self.run.has_filled_disk
        return error.sqlstate in {*RETRYABLE, REFUSED} or self.run.is_version_3 and error.sqlstate in NEEDS_VERSION_4

    def judge(self, error: psycopg.Error) -> None:
        self.note(f"{error.sqlstate} {error}")
        self.is_in_doubt |= error.sqlstate in (None, "08007") and self.commits[-1].answered == float("inf")
        summary = f"{error.sqlstate} {str(error).splitlines()[0][:110]}"
        if self.is_excused(error):
            self.run.tally[summary if error.sqlstate == REFUSED else f"error {error.sqlstate}"] += 1
        else:
            self.run.report(summary, f"{self.name}: {error}")

    def configure(self, may_force: bool = True) -> None:
        self.statements.is_bound = self.family.has_policies and self.random.random() < 0.4
        if not self.run.is_version_3:
            self.send("; ".join(self.statements.settings(may_force) + [f"SET ROLE lane{self.number}"] * self.statements.is_bound))

    def compare(self, statement: Statement, commits: bool = False) -> bool:
        """Runs it on both, and says whether it succeeded."""
        self.note(f"{statement.sql} {statement.rows or ''}")
        expected: object = None
        try:
            if not statement.is_neutral:
                expected = execute(self.model, statement.for_model or statement.sql, statement.rows)
            if commits:
                self.propose()
        except psycopg.IntegrityError as error:
            expected = error
        try:
            found = execute(self.db, statement.sql, statement.rows)
        except psycopg.IntegrityError as error:
            self.note(error)
            if statement.may_race or isinstance(expected, psycopg.Error):
                return False
            raise Mismatch(f"{statement.sql}: {error}") from error
        if expected is not None and found != expected:
            raise Mismatch(f"{statement.sql}: {difference(found, expected)}")
        self.run.tally["statements"] += 1
        return True

    def propose(self) -> None:
        """Records the model's state as that of a commit which is about to be sent."""
        self.commits.append(Commit(time.time(), self.state_in(self.model)))

    def confirm(self) -> None:
        self.commits[-1].answered = time.time()
        self.model.execute("COMMIT")
        self.run.tally["commits"] += 1

    def transact(self) -> None:
        self.model.execute("BEGIN")
        if self.random.random() < 0.4:
            is_alone = not self.statements.is_bound and self.random.random() < 0.15 / self.family.lanes
            if self.compare(self.statements.alone() if is_alone else self.statements.draw(), commits=True):
                self.confirm()
            return
        is_repeatable_read = self.random.random() < 0.3
        self.send("BEGIN" + " ISOLATION LEVEL REPEATABLE READ" * is_repeatable_read)
        may_race = False
        for statement in self.statements.transaction(is_repeatable_read):
            may_race |= statement.may_race
            has_savepoint = not statement.is_needed and self.random.random() < 0.4
            if has_savepoint:
                self.both("SAVEPOINT s")
            has_failed = not self.compare(statement)
            if has_savepoint and (has_failed or self.random.random() < 0.3):
                self.both("ROLLBACK TO s")
            elif has_failed:
                return
            if self.random.random() < (0.3 if statement.is_needed else self.family.idles):
                time.sleep(self.random.uniform(0, 3))
        if self.random.random() < 0.9:
            self.propose()
            try:
                self.send("COMMIT")
                self.confirm()
            except psycopg.IntegrityError:
                if not may_race:
                    raise

    def look_around(self) -> None:
        """Reads the past, or looks for what no lane may ever see."""
        if self.run.is_version_3:
            self.began = time.time() + 5
        if self.db.info.transaction_status or self.began > time.time() - 1 or self.random.random() < 0.7:
            return
        is_bound = self.statements.is_bound
        moment = self.random.uniform(self.began, time.time() - 1)
        past = {table: f"{table} FOR SYSTEM_TIME AS OF '{timestamp(moment)}'" for table in TABLES}
        table = self.random.choice(PROTECTED)
        self.note(f"looking at {timestamp(moment)}")
        match self.random.randrange(4):
            case 0:
                # A role cannot read a table that has been replaced since, or has lost a column.
                with suppress(*[psycopg.errors.InsufficientPrivilege] * is_bound):
                    self.check_past("AS OF", self.state_in(self.db, {table: past[table]} if is_bound else past, is_bound), moment, moment)
            case 1 if not is_bound:
                self.send(f"SET ledgerline.as_of = '{timestamp(moment)}'")
                self.check_past("as_of", self.state_in(self.db), moment, moment)
            case 2 if not is_bound:
                self.check_clone()
                self.clone = None
                self.send(f"DROP TABLE IF EXISTS twin{self.number}; CREATE TABLE twin{self.number} CLONE {past[table]}")
                if self.random.random() < 0.5:
                    self.send(f"DROP TABLE twin{self.number}")
                    self.send(f"UNDROP TABLE twin{self.number}")
                self.clone = (table, moment)
                self.check_clone()
            case 1 | 2:
                try:
                    self.send(f"SELECT secret FROM {self.random.choice((table, past[table]))}")
                except (psycopg.errors.InsufficientPrivilege, psycopg.errors.UndefinedColumn):
                    return
                raise Mismatch(f"a role read a column of {table} that it was not granted")
            case _:
                self.send("RESET ROLE")
                self.check_invariants(self.db)

    def review(self) -> None:
        """Asks some of the same few questions after each transaction."""
        try:
            self.configure(may_force=False)
            for _ in range(3):
                self.compare(self.statements.report())
            self.send("RESET ROLE")
        except psycopg.Error as error:
            self.judge(error)
            self.settle()

    def check_invariants(self, db: psycopg.Connection) -> None:
        for name, query in self.family.violations().items():
            if found := db.execute(query).fetchall():
                self.run.report(name, f"{self.name}: {query} gave {found[:4]}")

    def check_clone(self) -> None:
        if self.clone:
            table, moment = self.clone
            self.check_past("a clone", self.state_in(self.db, {table: f"twin{self.number}"}), moment, moment)

    def settle(self) -> None:
        """Ends the transaction on both, and compares their rows. Those decide a commit whose outcome is unknown."""
        state = self.read_state()
        if self.commits[-1].answered == float("inf"):
            if self.is_in_doubt and state == self.commits[-1].state:
                self.confirm()
            else:
                self.commits.pop()
        self.is_in_doubt = False
        self.model.rollback()
        for table in TABLES:
            if state[table] != self.commits[-1].state[table]:
                query = lines(table, table, self.number, f"lane = {self.number}")
                raise Mismatch(f"{table} was {state[table]}, and now has {difference(execute(self.db, query, []), execute(self.model, query, []))}")

    def read_state(self) -> State:
        deadline = time.monotonic() + STATEMENT_SECONDS
        while time.monotonic() < deadline:
            try:
                # A batch that fails as it ends can leave psycopg in pipeline mode for good.
                if self.db.closed or self.db.pgconn.pipeline_status:
                    self.db.close()
                    self.db = self.connect_to(self.run.dsn)
                self.db.rollback()
                self.db.execute("RESET ROLE" + "; RESET ledgerline.as_of" * (not self.run.is_version_3))
                if self.is_in_doubt:
                    # The transaction keeps its locks until its outcome is known.
                    for table in TABLES:
                        self.db.execute(f"BEGIN; LOCK TABLE {table}; COMMIT")
                return self.state_in(self.db)
            except psycopg.Error as error:
                self.judge(error)
                time.sleep(0.3)
        raise Mismatch("its tables could not be read")
