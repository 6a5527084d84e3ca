"""The worker has staged updates of a table. Its type and its owner can be dropped once the table no longer needs them."""

import rig
from _subscriptions import run


def check(pair):
    pair.both("CREATE TYPE mood AS ENUM ('low', 'high'); CREATE TABLE t (m mood); CREATE TABLE ids (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY)")
    pair.here.execute("CREATE ROLE clerk; ALTER TABLE t OWNER TO clerk")
    pair.there.execute("""
        ALTER TABLE t REPLICA IDENTITY FULL; INSERT INTO t VALUES ('low');
        ALTER TABLE ids ADD private int; INSERT INTO ids DEFAULT VALUES; CREATE PUBLICATION p FOR TABLE t, ids (id)""")
    pair.subscribe("t")
    # The update of `ids` leaves no column that may be set.
    pair.there.execute("UPDATE t SET m = 'high'; UPDATE ids SET private = 1")
    pair.check_equal("t")
    for sql in "ALTER TABLE t ALTER m TYPE text", "DROP TYPE mood", "ALTER TABLE t OWNER TO CURRENT_USER", "DROP ROLE clerk":
        pair.check(sql.startswith(rig.attempt(pair.here, sql)), f"{sql} succeeds")
    pair.there.execute("UPDATE t SET m = 'low'")
    pair.check_equal("t")


run(check, 15)
