"""The publisher has just two slots, and never learns that a copy's leader is gone. The copy's slot must not keep the next leader from copying.

A leader that is frozen stands for a machine that has lost its cable: its connections stay open, and say nothing.
"""

import signal

import psycopg
import rig
from _subscriptions import run, wait_for

COPIES = "SELECT active_pid FROM pg_replication_slots WHERE temporary"


def reconnect(pair, host):
    try:
        pair.here = pair.connect_here(on=host)
    except psycopg.OperationalError:
        return False
    return rig.attempt(pair.here, "CREATE TABLE IF NOT EXISTS written (id int)") == "CREATE TABLE"


def check(pair):
    pair.both("CREATE TABLE t (id int)")
    pair.there.execute("INSERT INTO t VALUES (1); CREATE PUBLICATION p FOR ALL TABLES")
    pair.here.execute(pair.creation(options="WITH (enabled = false)"))
    pair.check(wait_for(lambda: rig.attempt(pair.there, COPIES) == []), "CREATE gives its second slot back")
    # The open transaction only makes the copy last.
    writer = pair.connect_there(autocommit=False)
    writer.execute("INSERT INTO t VALUES (2)")
    pair.alter("ENABLE")
    pair.check(wait_for(lambda: rig.attempt(pair.there, COPIES)), "the copy begins")
    (leader,) = pair.cluster.processes(role="coordinator")
    other = next(host for host in ("h0", "h1") if host != leader["host"])
    # The host process would otherwise kill its coordinator, and so close the connections.
    frozen = pair.cluster.processes(host=leader["host"])
    pair.cluster.signal(frozen, signal.SIGSTOP)
    try:
        writer.commit()
        pair.check(wait_for(lambda: reconnect(pair, other)), "another coordinator leads")
        pair.check_equal("t")
        pair.check(wait_for(lambda: rig.attempt(pair.there, COPIES) == []), "no copy's slot is left")
    finally:
        pair.cluster.signal(frozen)


run(check, 15, settings=["max_replication_slots=2"])
