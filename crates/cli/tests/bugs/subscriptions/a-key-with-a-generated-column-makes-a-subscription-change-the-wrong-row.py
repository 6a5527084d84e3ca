"""PostgreSQL 15 does not send the generated column of a key. Such a table is refused, and one that gets such a key later stops the subscription."""

import rig
from _subscriptions import rows, run


def check(pair):
    pair.both("CREATE TABLE t (email text, tenant int)")
    pair.there.execute("""
        ALTER TABLE t ADD folded text GENERATED ALWAYS AS (lower(email)) STORED, ADD PRIMARY KEY (tenant, folded);
        INSERT INTO t VALUES ('Old', 1); CREATE PUBLICATION p FOR TABLE t""")
    pair.check(rig.attempt(pair.here, pair.creation()) == "0A000", "it is refused")
    pair.there.execute("ALTER TABLE t REPLICA IDENTITY FULL")
    pair.subscribe()
    pair.there.execute("ALTER TABLE t REPLICA IDENTITY DEFAULT")
    pair.there.execute("INSERT INTO t VALUES ('New', 1); DELETE FROM t WHERE email = 'Old'")
    pair.check_stops("21000")
    pair.alter(f"SKIP (lsn = '{pair.status('error_lsn')}')")
    pair.there.execute("INSERT INTO t VALUES ('Newer', 1); UPDATE t SET email = 'NEW' WHERE email = 'New'")
    pair.check_stops("21000")
    pair.check(rows(pair.here, "t") == [("Old", 1)], "the table is as it was")


run(check, 15)
