"""A REPEATABLE READ transaction that reads the latest moment twice fails with 40001 on every try, though nobody writes.

Promise: docs/undo.md: a timestamp gives one snapshot of the whole cluster. A 40001 is safe to retry, but no retry gets past this one.
Cause: `settle` in crates/leader/src/past.rs adds an empty commit for the first read. `check_includes` in crates/session/src/session/history.rs
then finds that the second moment has a commit which the transaction's snapshot lacks.
Control: the same under READ COMMITTED.
"""

import rig

READ = "SELECT id FROM t FOR SYSTEM_TIME AS OF statement_timestamp()"

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE t AS SELECT 1 AS id")

    def read_twice(level):
        db.execute(f"BEGIN ISOLATION LEVEL {level}")
        answers = [rig.attempt(db, READ) for _ in range(2)]
        db.execute("ROLLBACK")
        return answers

    if (expected := read_twice("READ COMMITTED")) != [[(1,)]] * 2:
        rig.undecided(f"the control gave {expected}")
    tries = [read_twice("REPEATABLE READ") for _ in range(10)]
    rig.verdict(expected not in tries, f"the last of ten tries gave {tries[-1]}")
