"""The publisher is a standby. After a crash it takes connections before it has replayed its log again, and the subscription must wait for it."""

import shutil
import threading
import time

import psycopg
import rig
from _subscriptions import publisher, run, wait_for


def let_slots_be_made(primary):
    """A standby makes a slot only at such a record, which an idle primary writes seldom."""
    while rig.attempt(primary, "SELECT pg_log_standby_snapshot()") != "disconnected":
        time.sleep(0.3)


def check(pair):
    pair.both("CREATE TABLE t (n int PRIMARY KEY)")

    pair.there.execute("INSERT INTO t VALUES (0); CREATE PUBLICATION p FOR TABLE t")
    with publisher(18, "hot_standby_feedback=on") as standby:
        standby.crash()
        shutil.rmtree(f"{standby.folder}/data")
        standby.run("pg_basebackup", "-R", "-c", "fast", "--no-sync", "-d", pair.source.dsn)
        standby.start()
        threading.Thread(target=let_slots_be_made, args=(pair.connect_there(),), daemon=True).start()
        pair.here.execute(pair.creation(options="WITH (copy_data = false)").replace(pair.source.dsn, standby.dsn))
        pair.here.execute("INSERT INTO t VALUES (0)")
        for n in 1, 2:
            pair.there.execute(f"INSERT INTO t VALUES ({n})")
        pair.check_equal("t")

        psycopg.connect(standby.dsn, autocommit=True).execute("ALTER SYSTEM SET recovery_min_apply_delay = '1h'")
        standby.crash()
        standby.start()
        wait_for(lambda: pair.status("state = 'stopped' OR error_message LIKE '%has yet to replay%'"))
        pair.check(pair.status("state = 'retrying' AND error_message LIKE '%has yet to replay%'"), "it waits")
        for sql in "ALTER SYSTEM RESET recovery_min_apply_delay", "SELECT pg_reload_conf()":
            psycopg.connect(standby.dsn, autocommit=True).execute(sql)
        pair.there.execute("INSERT INTO t VALUES (3)")
        pair.check_equal("t")
        pair.here.execute("DROP SUBSCRIPTION s")


run(check, 18)
