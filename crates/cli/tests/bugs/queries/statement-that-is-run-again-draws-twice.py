"""A statement that the server runs again draws from a sequence again, so its rows get other values than in PostgreSQL.

Cause: only the restart for a better plan asked what had been drawn, and not the retries with exact subqueries or more memory.
"""

import rig

# The first plan also sums the group that no row asks about, and divides by zero there.
NEEDLESS_ERROR = """
    WITH w AS (SELECT nextval('first') AS n, id FROM t)
    SELECT max(n), count(*) FROM w WHERE n > (SELECT sum(10 / (b.id - 99)) FROM big b WHERE b.kind = w.id) AND EXISTS (SELECT FROM w)
"""
# Both attempts are refused memory, after they have drawn.
WIDE = ", ".join(f"repeat(s, 15000000 + {n})" for n in range(80))
TOO_WIDE = f"SELECT {WIDE} FROM (SELECT (nextval('second') * 0 + generate_series(1, 1))::text AS s) x"

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE t AS SELECT id FROM generate_series(1, 5) id")
    db.execute("CREATE TABLE big AS SELECT id, id AS kind FROM generate_series(1, 99) id WHERE id <= 5 OR id = 99")
    db.execute("CREATE SEQUENCE first")
    db.execute("CREATE SEQUENCE second")
    got = [rig.attempt(db, sql) for sql in (NEEDLESS_ERROR, TOO_WIDE, "SELECT nextval('first'), nextval('second')")]
    rig.verdict(got != [[(5, 5)], "53200", [(6, 2)]], f"the statements gave {got}")
