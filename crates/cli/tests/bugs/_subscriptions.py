"""What the reproductions about subscriptions share. Each waits for states, and is at its verdict as soon as a check fails."""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import psycopg
import rig
from harness import postgres

PATIENCE = 150
PROGRAMS = {15: postgres.PROGRAMS, 18: postgres.PROGRAMS_18}


def wait_for(condition):
    return rig.processes.wait_for(condition, PATIENCE, every=0.2)


def rows(connection, table):
    found = rig.attempt(connection, f"TABLE {table}")
    return sorted(found, key=str) if isinstance(found, list) else found


class Pair:
    """A publisher and a database of the cluster, with a session on each. The subscription is `s`."""

    def __init__(self, source, cluster, version):
        self.source, self.cluster, self.version = source, cluster, version
        cluster.connect().execute(f"CREATE DATABASE v{version}")
        self.here, self.there = self.connect_here(), self.connect_there()

    def connect_here(self, **options):
        return self.cluster.connect(dbname=f"v{self.version}", **options)

    def connect_there(self, autocommit=True):
        return psycopg.connect(self.source.dsn, autocommit=autocommit, prepare_threshold=None)

    def both(self, sql):
        for side in self.here, self.there:
            side.execute(sql)

    def creation(self, publications="p", options=""):
        return f"CREATE SUBSCRIPTION s CONNECTION '{self.source.dsn}' PUBLICATION {publications} {options}"

    def subscribe(self, *tables, publications="p", options=""):
        self.here.execute(self.creation(publications, options))
        self.check(wait_for(lambda: self.status("state") != "copying"), "the first copy ends")
        self.check_equal(*tables)

    def alter(self, action):
        self.here.execute(f"ALTER SUBSCRIPTION s {action}")

    def alter_beside(self, action, writer):
        """Commits the writer's open transaction only once the statement has ended, or waits for it."""
        waiting = f"SELECT 1 FROM pg_stat_activity WHERE {writer.info.backend_pid} = ANY (pg_blocking_pids(pid))"
        with ThreadPoolExecutor() as pool:
            altering = pool.submit(self.alter, action)
            wait_for(lambda: altering.done() or rig.attempt(self.there, waiting))
            writer.commit()
            altering.result()

    def status(self, columns="state, error_code, error_message"):
        found = self.here.execute(f"SELECT {columns} FROM pg_stat_subscription WHERE subname = 's'").fetchone()
        return found[0] if found and len(found) == 1 else found

    def check(self, holds, claim):
        if not holds:
            rig.verdict(True, f"with PostgreSQL {self.version}, it is false that {claim}; the subscription is {self.status()}")

    def is_equal(self, *tables):
        return all(rows(self.here, table) == rows(self.there, table) for table in tables)

    def check_equal(self, *tables):
        wait_for(lambda: self.is_equal(*tables) or self.status("state") == "stopped")
        for table in tables:
            self.check(self.is_equal(table), f"{table} is {rows(self.there, table)!s:.300}, and not {rows(self.here, table)!s:.300}")

    def check_stops(self, code, words=""):
        stop = "state = 'stopped' AND error_code = '{}' AND error_message LIKE '%{}%'"
        self.check(wait_for(lambda: self.status(stop.format(code, words))), f"it stops with {code} and '{words}'")

    def await_idle_commit(self):
        """Waits until the position has passed all of the publisher's log."""
        (end,) = self.there.execute("SELECT pg_current_wal_flush_lsn()::text").fetchone()
        has_passed = "SELECT %s::pg_lsn >= %s::pg_lsn"
        self.check(wait_for(lambda: self.there.execute(has_passed, [self.status("latest_end_lsn"), end]).fetchone()[0]), "it catches up")

    def while_down(self, command):
        self.source.crash()
        subprocess.run(command, shell=True, cwd=self.source.folder, check=True)
        self.source.start()
        self.there = self.connect_there()

    @contextmanager
    def open_at_snapshot(self):
        """Enables the subscription, and yields a transaction that is open at its copy's snapshot, and commits once the copy waits for it."""
        first, second, last = (self.connect_there(autocommit=False) for _ in range(3))

        def await_wait_for(other):
            waiting = f"SELECT 1 FROM pg_stat_activity WHERE {other.info.backend_pid} = ANY (pg_blocking_pids(pid))"
            self.check(wait_for(lambda: rig.attempt(self.there, waiting)), "the copy waits")

        # The making of a slot waits for two generations of writers. One that begins later is still open at the snapshot.
        first.execute("SELECT txid_current()")
        self.alter("ENABLE")
        await_wait_for(first)
        second.execute("SELECT txid_current()")
        first.commit()
        await_wait_for(second)
        yield last
        second.commit()
        await_wait_for(last)
        last.commit()


@contextmanager
def publisher(version, *settings):
    with postgres.server("wal_level=logical", "autovacuum=off", *settings, programs=PROGRAMS[version]) as source:
        yield source


def run(check, *versions, settings=(), **options):
    """Calls `check` with a pair for each version in turn, and gives the verdict if that has not."""
    with rig.Cluster(hosts=3, segments_per_host=1, **options) as cluster:
        for version in versions:
            with publisher(version, *settings) as source:
                pair = Pair(source, cluster, version)
                check(pair)
                pair.here.execute("DROP SUBSCRIPTION IF EXISTS s")
    rig.verdict(False, "every check has held")
