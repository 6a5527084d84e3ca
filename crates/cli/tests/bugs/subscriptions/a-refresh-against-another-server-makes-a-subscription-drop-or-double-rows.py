"""A subscription's address leads for a while to another server or database with the same publication. Nothing that it says there may be used, and nothing there dropped."""

import shutil
from pathlib import Path

import psycopg
import rig
from _subscriptions import publisher, rows, run, wait_for

SLOTS = "SELECT slot_name FROM pg_replication_slots WHERE NOT temporary"
STATEMENTS = ["REFRESH PUBLICATION", "REFRESH PUBLICATION WITH (copy_data = false)", "SET PUBLICATION q", "ADD PUBLICATION q"]


def connect(dsn):
    return psycopg.connect(dsn, autocommit=True)


def make_alike(connection):
    """The tables are made in the other order than at the publisher, so a new server gives each the other's id."""
    connection.execute("CREATE TABLE u (id int); CREATE TABLE t (id int); CREATE PUBLICATION p FOR TABLE t; CREATE PUBLICATION q FOR TABLE t")


def check_refuses(pair, dsn, *more):
    pair.alter(f"CONNECTION '{dsn}'")
    for sql in *(f"ALTER SUBSCRIPTION s {action}" for action in STATEMENTS), *more:
        outcome = rig.attempt(pair.here, sql)
        pair.check(outcome == "55000", f"{sql} at {dsn} gives 55000, and not {outcome}")
    pair.alter(f"CONNECTION '{pair.source.dsn}'")
    pair.there.execute("INSERT INTO t SELECT max(id) + 1 FROM t")
    pair.check_equal("t")


def check_copies_from_its_streams_server(pair, clone):
    """The address moves between the beginning of the stream and that of the copy."""
    address = Path(pair.source.folder, "address")
    address.symlink_to(pair.source.folder)
    pair.alter("DISABLE")
    pair.alter(f"CONNECTION '{pair.source.dsn} host={address}'")
    pair.there.execute("INSERT INTO t VALUES (100); INSERT INTO u VALUES (1); ALTER PUBLICATION p ADD TABLE u")
    connect(clone.dsn).execute("INSERT INTO u VALUES (-1); ALTER PUBLICATION p ADD TABLE u")
    pair.alter("REFRESH PUBLICATION")
    with pair.connect_here() as holder:
        holder.execute("BEGIN; LOCK TABLE t")
        pair.alter("ENABLE")
        pair.check(wait_for(lambda: rig.attempt(pair.here, "SELECT 1 FROM pg_locks WHERE NOT granted") == [(1,)]), "it waits for the lock")
        address.unlink()
        address.symlink_to(clone.folder)
    wait_for(lambda: rows(pair.here, "u") or pair.status("state") == "stopped")
    pair.check(rows(pair.here, "u") == [], "it copies nothing from the other server")
    pair.alter(f"CONNECTION '{pair.source.dsn}'")
    pair.check_equal("t", "u")


def check_lists_anew_without_a_position(pair, other):
    pair.here.execute("DROP SUBSCRIPTION s")
    pair.here.execute("TRUNCATE t, u")
    pair.here.execute(pair.creation(options="WITH (create_slot = false, enabled = false)"))
    pair.there = connect(other.dsn)
    pair.there.execute("ALTER PUBLICATION p ADD TABLE u; INSERT INTO t VALUES (7); INSERT INTO u VALUES (8)")
    pair.alter(f"CONNECTION '{other.dsn}'")
    pair.alter("ENABLE")
    pair.check_stops("42P01", "not the one that was listed")
    pair.alter("REFRESH PUBLICATION")
    pair.check_equal("t", "u")
    pair.here.execute("DROP SUBSCRIPTION s")


def check(pair):
    pair.both("CREATE TABLE t (id int); CREATE TABLE u (id int)")
    pair.there.execute("INSERT INTO t VALUES (1); CREATE PUBLICATION p FOR TABLE t; CREATE PUBLICATION q FOR TABLE t")
    pair.subscribe("t")
    with publisher(pair.version) as other, publisher(pair.version) as clone:
        make_alike(connect(other.dsn))
        connect(other.dsn).execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
        check_refuses(pair, other.dsn, "DROP SUBSCRIPTION s")
        pair.check(rig.attempt(connect(other.dsn), SLOTS) == [("s",)], "the other server keeps its slot")

        pair.there.execute("CREATE DATABASE other")
        make_alike(connect(f"{pair.source.dsn} dbname=other"))
        check_refuses(pair, f"{pair.source.dsn} dbname=other", "DROP SUBSCRIPTION s")

        # It has the publisher's identifier and timeline.
        clone.crash()
        shutil.rmtree(f"{clone.folder}/data")
        clone.run("pg_basebackup", "-c", "fast", "--no-sync", "-d", pair.source.dsn)
        clone.start()
        check_refuses(pair, clone.dsn)
        check_copies_from_its_streams_server(pair, clone)
        check_lists_anew_without_a_position(pair, other)


run(check, 15)
