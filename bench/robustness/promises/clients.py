"""The clients. They judge nothing: each operation becomes one line of JSON, with when it began and ended and what came back.

All times are from one clock in one process, so "before" in the record is really before.
"""

import itertools
import json
import logging
import os
import queue
import socket
import threading
import time
from collections import Counter
from contextlib import contextmanager, suppress
from random import Random

import psycopg
from psycopg.conninfo import conninfo_to_dict

from . import books, rights

# It complains of every broken connection, which the record already tells of.
logging.getLogger("psycopg").setLevel(logging.ERROR)

UNIX_TIME_AT_ZERO = time.time() - time.monotonic()
# A client of a machine that has hung hears nothing, and has to give up by itself.
TIMEOUT = 40
# Those that time an outage give up sooner, and connect afresh for each statement.
PROBE_TIMEOUT = 3
LAST_READ_TIMEOUT = 120
# Longer than a failover.
IDLE_SECONDS = 12


def now():
    return UNIX_TIME_AT_ZERO + time.monotonic()


class Client:
    """One session at a time, with the first of its coordinators that answers."""

    def __init__(self, recording, name, addresses, is_probe=False, login=None):
        self.recording, self.name, self.addresses, self.is_probe = recording, name, list(addresses), is_probe
        # Other roles may not have the switches that PGOPTIONS gives the superuser.
        self.login = login | {"options": "-c statement_timeout=0"} if login else {}
        self.random = Random(f"{recording.seed} {name}")
        self.connection, self.connected_at, self.last_used = None, None, None

    def dial(self, **instead):
        host, port = self.addresses[0]
        options = self.recording.options | {"host": host, "port": port, "connect_timeout": 2} | self.login | instead
        return psycopg.connect(**options, autocommit=True, prepare_threshold=None)

    def connect(self):
        try:
            self.connection = self.dial()
        except psycopg.Error:
            self.try_another_coordinator()
            time.sleep(0.1)
        self.connected_at = self.last_used = now()
        return self.connection is not None

    def try_another_coordinator(self):
        self.addresses.append(self.addresses.pop(0))

    def disconnect(self):
        self.connection.close()
        self.connection = None

    @contextmanager
    def operation(self, op, **known):
        """Yields the line, for the caller to add what it gets. An error ends the operation, and is written down."""
        via = ":".join(self.addresses[0])
        line = {"op": op, "client": self.name, "via": via, "probe": self.is_probe, "roams": len(self.addresses) > 1, "connected_at": self.connected_at, "idle_since": self.last_used, **known}
        wire = socket.socket(fileno=os.dup(self.connection.fileno()))

        def give_up():
            line["gave_up"] = True
            with suppress(OSError):
                wire.shutdown(socket.SHUT_RDWR)

        alarm = threading.Timer(PROBE_TIMEOUT if self.is_probe else TIMEOUT, give_up)
        alarm.start()
        self.recording.in_flight[self.name] = line
        line["began"] = now()
        try:
            yield line
        except psycopg.Error as error:
            line["error"] = {"code": error.sqlstate, "message": str(error)}
        line["ended"] = self.last_used = now()
        del self.recording.in_flight[self.name]
        if "error" in line and not self.connection.closed:
            with suppress(psycopg.Error):
                self.connection.rollback()
        alarm.cancel()
        wire.close()
        line["is_disconnected"] = self.connection.closed
        if self.connection.closed or self.is_probe or "gave_up" in line:
            self.disconnect()
        if "gave_up" in line:
            self.try_another_coordinator()
        self.recording.write(line)

    def turns(self, longest_rest, writes=False):
        """Counts from 1 until the recording ends, connected at each turn."""
        serials = itertools.count(1)
        while not self.recording.ending.wait(self.random.uniform(0, longest_rest) if self.connection or self.is_probe else 0):
            if writes and self.recording.writers_rest.is_set():
                time.sleep(0.1)
            elif self.connection or self.connect():
                yield next(serials)

    def send(self, statement, line):
        with self.connection.cursor() as cursor:
            if statement.data is None:
                cursor.execute(statement.sql)
            else:
                with cursor.copy(statement.sql) as copy:
                    copy.write(statement.data)
            if statement.rows is not None:
                line["counts"].append([statement.rows, cursor.rowcount])

    def rows(self, sql):
        return self.connection.execute(sql).fetchall()

    def keep_books(self, writer):
        keeper = books.Bookkeeper(writer, self.random, self.recording.journal_lines)
        for serial in self.turns(0.5, writes=True):
            kind, statements, effects = keeper.draw(serial, self.recording.next_wish())
            if self.transact(writer, serial, kind, statements, effects):
                keeper.committed(kind, serial, effects)

    def keep(self, keeper):
        for serial in self.turns(1, writes=True):
            self.recording.latest[keeper.writer] = serial
            kind, statements, effects = keeper.draw(serial)
            statements.append(books.journal_entry(keeper.writer, serial, self.recording.journal_lines))
            self.transact(keeper.writer, serial, kind, statements, effects)

    def transact(self, writer, serial, kind, statements, effects):
        """Returns whether it committed, once that is known."""
        with self.operation("write", writer=writer, serial=serial, kind=kind, effects=effects, counts=[]) as line:
            begin = self.random.choice(["BEGIN", "BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ"])
            line["isolation"] = begin.partition("LEVEL ")[2] or "READ COMMITTED"
            self.connection.execute(begin)
            line["xid"] = str(self.rows("SELECT pg_current_xact_id()")[0][0])
            for statement in statements:
                line["at"] = statement.sql[:25]
                self.send(statement, line)
            line["at"] = "ROLLBACK" if self.random.random() < 0.05 else "COMMIT"
            if line["at"] == "COMMIT":
                line["commit_sent"] = now()
            line["tag"] = self.connection.execute(line["at"]).statusmessage
        is_committed = line.get("tag") == "COMMIT"
        if "xid" in line and (not is_committed or self.random.random() < 0.1):
            status = self.ask_outcome(line["xid"])
            is_committed |= "commit_sent" in line and status == "committed"
        return is_committed

    def ask_outcome(self, xid):
        self.recording.asked_about.append(xid)
        while not self.recording.ending.is_set():
            if self.connection or self.connect():
                if (status := self.ask_once([xid]).get(xid, "in progress")) != "in progress":
                    return status
                time.sleep(0.1)

    def ask_once(self, xids):
        with self.operation("status", statuses={}) as line:
            for xid in xids:
                line["statuses"][xid] = self.rows(f"SELECT pg_xact_status('{xid}')")[0][0]
        return line["statuses"]

    def append(self, writer):
        """Without BEGIN there is no id to ask about, so only reads can tell what became of these."""
        for serial in self.turns(0.3, writes=True):
            with self.operation("write", writer=writer, serial=serial, kind="autocommit", by_copy=serial % 2 == 1, effects={}, counts=[]) as line:
                line["commit_sent"] = now()
                self.send(books.journal_entry(writer, serial, self.recording.journal_lines, by_copy=line["by_copy"]), line)
                line["tag"] = "COMMIT"

    def everything(self):
        return [[table, *map(int, figures)] for table, *figures in self.rows(books.EVERYTHING)]

    def read(self, longest_rest):
        for _ in self.turns(longest_rest):
            with self.operation("read") as line:
                line["rows"] = self.everything()

    def read_twice(self):
        for _ in self.turns(1):
            with self.operation("read") as line:
                self.connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
                line["rows"] = self.everything()
                time.sleep(self.random.uniform(0, 3))
                line["again"] = self.everything()
                self.connection.execute("COMMIT")

    def glance(self, idles_for=0):
        self.recording.ending.wait(self.random.uniform(0, idles_for))
        for _ in self.turns(0.4):
            with self.operation("glance") as line:
                line["serial"] = self.rows(books.LATEST)[0][0]
            if self.connection or self.connect():
                self.recording.ending.wait(idles_for)

    def reside(self):
        """Gives each of its sessions a setting, prepared statements and a temporary table, and keeps using them."""
        settled = None
        for serial in self.turns(0.5, writes=True):
            if settled is not self.connection:
                with self.operation("settle") as line:
                    line["commit_sent"] = now()
                    self.connection.execute(f"SET resident.mark = '{serial}'; CREATE TEMPORARY TABLE IF NOT EXISTS belongings (n int) DISTRIBUTED BY (n)")
                    # What follows commits nothing, and so cannot be in doubt.
                    del line["commit_sent"]
                    self.connection.execute("DEALLOCATE ALL; PREPARE mark AS SELECT current_setting('resident.mark'), pg_backend_pid()")
                    line["mark"] = [str(serial), self.connection.info.backend_pid]
                    settled = self.connection
                continue
            with self.operation("acquire", serial=serial) as line:
                line["commit_sent"] = now()
                self.connection.execute(f"INSERT INTO belongings VALUES ({serial})")
            if self.connection:
                with self.operation("recall") as line:
                    line["mark"] = list(self.rows("EXECUTE mark")[0])
                    line["belongings"] = [n for [n] in self.rows("SELECT n FROM belongings")]

    def knock(self):
        for _ in self.turns(0.6):
            with self.operation("knock", door=rights.door(self.random.randrange(rights.DOORS))) as line:
                try:
                    line["is_let_in"] = bool(self.rows(f"SELECT * FROM {line['door']}"))
                except psycopg.errors.InsufficientPrivilege:
                    line["is_let_in"] = False

    def visit(self):
        """Logs in with one of the last few passwords. A coordinator that cannot be reached has said nothing."""
        while not self.recording.ending.wait(self.random.uniform(0, 1)):
            password = rights.password(max(0, self.recording.latest[rights.REGISTRAR] - self.random.choice([0, 0, 1, 2, 5])))
            line = {"op": "visit", "client": self.name, "password": password, "began": now()}
            try:
                self.dial(password=password).close()
                self.recording.write(line | {"is_let_in": True, "ended": now()})
            except psycopg.Error as error:
                if "password authentication failed" in str(error):
                    self.recording.write(line | {"is_let_in": False, "ended": now()})

    def oversee(self):
        for _ in self.turns(2):
            with self.operation("look") as line:
                self.rows("SELECT * FROM pg_stat_activity")
                self.rows("SELECT * FROM gp_segment_configuration")
                history = self.rows('SELECT number, time::text, "desc" FROM gp_configuration_history ORDER BY number DESC LIMIT 5')
                line["history"] = [[number, f"{moment} {what}"] for number, moment, what in history]

    def stream(self, sql):
        for _ in self.turns(3):
            numbers = Counter()
            with self.operation("stream", received=0, is_shuffled=sql == books.SHUFFLED_STREAM) as line:
                for number, _memo in self.connection.cursor().stream(sql, size=2000):
                    numbers[number] += 1
                    line["received"] += 1
                line["distinct"], line["total"] = len(numbers), sum(numbers)

    def finish(self):
        deadline = now() + LAST_READ_TIMEOUT
        while now() < deadline:
            if self.connection or self.connect():
                with self.operation("read", last=True) as line:
                    line["rows"] = self.everything()
                if "rows" in line and self.connection:
                    self.ask_once(self.recording.asked_about[-1000:])
                    break
                time.sleep(0.5)
        while now() < deadline and not ((self.connection or self.connect()) and self.locate_rows()):
            time.sleep(0.5)

    def locate_rows(self):
        """This writes, yet no error is excused that a reader would not be excused, even while roles go home. Returns whether it got through."""
        with self.operation("locate", misplaced={}) as line:
            self.connection.execute("BEGIN")
            for table, key in books.KEYS.items():
                keys = f"SELECT {key}::numeric(20,2) AS key, gp_segment_id AS found FROM {table}"
                self.connection.execute(f"CREATE TABLE {table}_keys AS {keys} DISTRIBUTED BY (key)")
                line["misplaced"][table] = self.rows(f"SELECT count(*) FROM {table}_keys WHERE found <> gp_segment_id")[0][0]
            self.connection.execute("ROLLBACK")
        return "error" not in line


class Recording:
    """Runs the clients for the length of a `with` block, and then reads everything once more."""

    def __init__(self, dsn, path, seed, is_paged=False):
        self.dsn, self.path, self.seed, self.options = dsn, path, seed, conninfo_to_dict(dsn)
        hosts, ports = self.options["host"].split(","), self.options.get("port", "5432").split(",")
        self.addresses = list(zip(hosts, itertools.cycle(ports)))
        self.lines, self.in_flight, self.asked_about, self.is_paged = [], {}, [], is_paged
        self.latest = Counter()  # the serial that a writer last began
        self.wishes = queue.SimpleQueue()  # kinds of transaction that somebody would like to see next
        self.writers_rest = threading.Event()
        self.ending, self.lock, self.threads = threading.Event(), threading.Lock(), []

    def write(self, line):
        with self.lock:
            self.lines.append(line)
            print(json.dumps(line), file=self.file, flush=True)

    def next_wish(self):
        with suppress(queue.Empty):
            return self.wishes.get_nowait()

    def start(self, name, addresses, work, *arguments, is_probe=False, login=None):
        client = Client(self, name, addresses, is_probe, login)

        def run():
            try:
                work(client, *arguments)
            except Exception as error:
                self.write({"op": "crash", "client": name, "began": now(), "ended": now(), "why": repr(error)})
                raise
            if client.connection:
                client.disconnect()

        self.threads.append(threading.Thread(target=run, daemon=True))
        self.threads[-1].start()

    def __enter__(self):
        with psycopg.connect(self.dsn, autocommit=True) as connection:
            for schema in (books.SCHEMA, rights.SCHEMA, books.archive(self.is_paged)):
                connection.execute(schema)
            [self.journal_lines] = connection.execute(books.JOURNAL_LINES).fetchone()
        self.file = open(self.path, "w")
        self.write({"op": "setup", "client": "setup", "began": now(), "ended": now(), "journal_lines": self.journal_lines})
        orders = itertools.cycle(self.addresses[first:] + self.addresses[:first] for first in range(len(self.addresses)))
        for writer in books.BOOKKEEPERS:
            # The definer must find a new leader quickly, to give the old one something to be stale about.
            self.start(f"bookkeeper {writer}", next(orders), Client.keep_books, writer, is_probe=writer == books.DEFINER)
        self.start("appender", next(orders), Client.append, len(books.BOOKKEEPERS))
        self.start("write probe", next(orders), Client.append, len(books.BOOKKEEPERS) + 1, is_probe=True)
        self.start("read probe", next(orders), Client.read, 0.6, is_probe=True)
        self.start("repeater", next(orders), Client.read_twice)
        self.start("streamer", next(orders), Client.stream, books.STREAM)
        self.start("shuffler", next(orders), Client.stream, books.SHUFFLED_STREAM)
        self.start("archivist", next(orders), Client.keep, books.Archivist())
        self.start("registrar", next(orders), Client.keep, rights.Registrar(), is_probe=True)
        # These never leave their coordinator, so they are there when it is deposed. The idle ones may ask while it sleeps.
        for number, address in enumerate(self.addresses):
            self.start(f"reader {number}", [address], Client.read, 2)
            self.start(f"watcher {number}", [address], Client.glance)
            self.start(f"resident {number}", [address], Client.reside)
            self.start(f"repeater {number}", [address], Client.read_twice)
            self.start(f"clerk {number}", [address], Client.knock, login=rights.CLERK)
            self.start(f"visitor {number}", [address], Client.visit, login={"user": rights.VISITOR})
            self.start(f"operator {number}", [address], Client.oversee)
            for idler in range(IDLE_SECONDS):
                self.start(f"idler {number}.{idler}", [address], Client.glance, IDLE_SECONDS)
        return self

    def __exit__(self, *_):
        self.ending.set()
        for thread in self.threads:
            thread.join()
        self.start("last reader", self.addresses, Client.finish)
        self.threads[-1].join()
        self.file.close()
