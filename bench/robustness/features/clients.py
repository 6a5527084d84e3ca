"""One of each writer, a reader, a reader of exports and an exporter of snapshots on every coordinator. They never leave it, and judge nothing."""

import itertools
import time
from contextlib import contextmanager

import psycopg
from promises.clients import LAST_READ_TIMEOUT, Client, Recording, now

from . import work


class Write:
    """What a writer of `work` has to work with. `line["steps"]` are its transactions, of which only a procedure has several."""

    def __init__(self, client, line, coordinator):
        self.client, self.line, self.coordinator, self.random = client, line, coordinator, client.random
        self.number = self.add_step()
        self.effects = line["steps"][0]["effects"]
        self.mark = f"INSERT INTO feature_marks SELECT {self.number}, generate_series(1, {work.MARK_LINES})"

    def add_step(self):
        self.line["steps"].append({"number": next(self.client.recording.numbers), "effects": {}})
        return self.line["steps"][-1]["number"]

    def choose(self, *ways):
        self.line["how"] = self.random.choice(ways)
        return self.line["how"]

    def run(self, sql):
        self.line["at"] = sql[:60]
        return self.client.connection.execute(sql)

    def value(self, sql):
        return self.run(sql).fetchone()[0]

    def run_many(self, sql: str, rows: list[tuple[int, int]]) -> int:
        self.line["at"] = sql[:60]
        with self.client.connection.cursor() as cursor:
            cursor.executemany(sql, rows)
            return cursor.rowcount

    def copy(self, table, rows):
        self.line["at"] = f"COPY {table}"
        with self.client.connection.cursor() as cursor:
            with cursor.copy(f"COPY {table} FROM STDIN") as copy:
                for row in rows:
                    copy.write_row(row)
            return cursor.rowcount

    def conclude(self, sql):
        self.line["commit_sent"] = now()
        self.line["tag"] = "ROLLBACK" if self.run(sql).statusmessage == "ROLLBACK" else "COMMIT"

    @contextmanager
    def transaction(self, isolation="READ COMMITTED"):
        self.line["isolation"] = isolation
        self.run(f"BEGIN ISOLATION LEVEL {isolation}")
        yield
        self.run(self.mark)
        self.run("ROLLBACK") if self.random.random() < 0.05 else self.conclude("COMMIT")

    def commit(self, sql):
        """In a block, or else without BEGIN, where the server may run it again unseen."""
        if self.random.random() < 0.5:
            with self.transaction():
                self.run(sql)
        else:
            self.conclude(f"WITH mark AS ({self.mark}) {sql}" if sql.startswith(("INSERT", "UPDATE")) else f"{sql}; {self.mark}")


def keep_writing(client, writer, coordinator):
    for _ in client.turns(work.WRITERS[writer]):
        with client.operation("write", kind=writer.__name__, steps=[]) as line:
            writer(Write(client, line, coordinator))
        if "error" in line and "holds_lock" in line and client.connection:
            client.disconnect()


def everything(client):
    return sorted(map(list, client.rows(work.EVERYTHING)))


def keep_reading(client):
    for _ in client.turns(1.5):
        with client.operation("read") as line:
            line["rows"] = everything(client)


def read_exports(client, writer):
    """Reads the folder that `writer` is exporting to, before, while and after its files are published."""
    for _ in client.turns(0.2):
        export = client.recording.in_flight.get(writer, {})
        if "folder" not in export:
            continue
        with client.operation("read export", folder=export["folder"], was_published="is_published" in export) as line:
            client.connection.execute(f"BEGIN; CREATE EXTERNAL TEMP TABLE exported (n int) LOCATION ('{export['folder']}') FORMAT '{export['form']}'")
            line["loaded"] = work.totals(client.connection.execute, "exported")
            client.connection.execute("ROLLBACK")


def share_snapshots(client):
    """The import, on any coordinator, comes between two of the exporter's operations, so that its wait is not timed as theirs."""
    importers = [Client(client.recording, f"{client.name} to {host}", [(host, port)]) for host, port in client.recording.addresses]
    for _ in client.turns(3):
        with client.operation("read") as line:
            client.connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            [[line["exported"]]] = client.rows("SELECT pg_export_snapshot()")
            line["rows"] = everything(client)
        if "error" in line or not client.connection:
            continue
        time.sleep(client.random.uniform(0, 2))
        importer = client.random.choice(importers)
        if importer.connect():
            with importer.operation("import", snapshot=line["exported"], exported_rows=line["rows"]) as imported:
                importer.connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
                importer.connection.execute(f"SET TRANSACTION SNAPSHOT '{line['exported']}'")
                imported["imported_rows"] = everything(importer)
            if importer.connection:
                importer.disconnect()
        with client.operation("read", exported=line["exported"], at="COMMIT"):
            client.connection.execute("COMMIT")


def read_once(client):
    deadline, line = now() + LAST_READ_TIMEOUT, {}
    while "rows" not in line and now() < deadline:
        if client.connection or client.connect():
            with client.operation("read") as line:
                line["rows"] = everything(client)


class Features(Recording):
    """Runs them for the length of a `with` block. The cluster must be new to them, and have an empty load folder that all its hosts share."""

    def __enter__(self):
        with psycopg.connect(self.dsn, autocommit=True) as connection:
            connection.execute(work.SCHEMA)
        # A transaction stores its number, and an amount of zero marks a row that should have been undone.
        self.file, self.numbers = open(self.path, "w"), itertools.count(1)
        self.start("first reader", self.addresses, read_once)
        self.threads[-1].join()
        for number, address in enumerate(self.addresses):
            self.start(f"reader {number}", [address], keep_reading)
            self.start(f"exporter {number}", [address], share_snapshots)
            self.start(f"reader of exports {number}", [address], read_exports, f"export_and_load {(number + 1) % len(self.addresses)}")
            for writer in work.WRITERS:
                self.start(f"{writer.__name__} {number}", [address], keep_writing, writer, number)
        return self

    def __exit__(self, *_):
        self.ending.set()
        for thread in self.threads:
            thread.join()
        self.start("last reader", self.addresses, read_once)
        self.threads[-1].join()
        self.file.close()
