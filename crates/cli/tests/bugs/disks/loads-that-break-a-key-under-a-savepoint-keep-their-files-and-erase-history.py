"""The files of whatever is rolled back to a savepoint must go at once, while the transaction stays open and keeps the rest.

Promise: a failed attempt's files go at once, so they never take the room of history or of the next attempt.
"""

import os
from contextlib import suppress

import rig
from _room import require, rows, stored_mib

ROWS = 40_000
LOAD = f"INSERT INTO reading {rows(ROWS, ROWS + 1)}"
DUPLICATES = f"{LOAD} UNION ALL {rows(1, ROWS + 1)}"

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE reading (id int PRIMARY KEY, hash bytea); CREATE TABLE remark (id int REFERENCES reading, hash bytea)")
    db.execute(f"BEGIN; INSERT INTO reading {rows(ROWS)}; SAVEPOINT before_the_load")

    def check(what):
        # Each row is on two hosts.
        require(lambda: stored_mib(cluster.dir, "h*/segment-*/files/*") < 2.2 * 68 * ROWS / (1 << 20), f"the files of {what} go")

    for sql, expected in ((DUPLICATES, "23505"), (f"INSERT INTO remark {rows(2 * ROWS)}", "23503"), (LOAD, f"INSERT 0 {ROWS}")):
        if (outcome := rig.attempt(db, sql)) != expected:
            rig.verdict(True, f"{sql} gave {outcome}")
        db.execute("ROLLBACK TO before_the_load")
        check(f"a statement that gave {expected}")

    with suppress(rig.psycopg.errors.UniqueViolation), db.cursor().copy("COPY reading FROM STDIN") as copy:
        copy.write("".join(f"{id}\t\\\\x{os.urandom(64).hex()}\n" for id in range(ROWS, 2 * ROWS)))
    db.execute("ROLLBACK TO before_the_load")
    check("a COPY")

    db.execute(f"DO $$ BEGIN {DUPLICATES}; EXCEPTION WHEN unique_violation THEN NULL; END $$")
    check("a block that caught its error")

    db.execute(f"{LOAD}; COMMIT")
    count = rig.attempt(db, "SELECT count(DISTINCT hash), count(*) FROM reading")
rig.verdict(count != [(2 * ROWS, 2 * ROWS)], f"the commit left {count}")
