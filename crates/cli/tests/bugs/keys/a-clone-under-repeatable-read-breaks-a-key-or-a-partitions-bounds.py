"""Another session deletes rows. A REPEATABLE READ transaction relies on their absence and clones the table, and the clone has them.

So the clone commits a repeated key, or rows outside their partition's bounds, which a WHERE then misses.
Promise: docs/keys.md: keys are enforced. And a query's answer is right.
Cause: `clone_table` reads the latest commit only if `validated_tables` has the source's root, which ATTACH, DETACH and a new partition
beside a default one do not see to. And ON CONFLICT holds the key lock, so `check_keys` notes no unconfirmed key for the clone to check.
Control: each case is run under READ COMMITTED too.
"""

import rig

ROWS = "INSERT INTO t VALUES (1, 1), (2, 2)"
REPEATED = "SELECT count(*) - count(DISTINCT v) FROM c"
MISPLACED = "SELECT count(*) FILTER (WHERE v::text = '2') - (SELECT count(*) FROM c WHERE v = 2) FROM c"
CASES = {
    "upsert": (
        f"CREATE TABLE t (id int PRIMARY KEY, v int UNIQUE); {ROWS}",
        "INSERT INTO t VALUES (3, 2) ON CONFLICT (id) DO NOTHING; CREATE TABLE c CLONE t",
        REPEATED,
    ),
    "attach": (
        f"CREATE TABLE t (id int, v int); CREATE TABLE p (id int, v int) PARTITION BY LIST (v); {ROWS}",
        "ALTER TABLE p ATTACH PARTITION t FOR VALUES IN (1); CREATE TABLE c CLONE p",
        MISPLACED,
    ),
    "new partition": (
        f"CREATE TABLE t (id int, v int) PARTITION BY LIST (v); CREATE TABLE rest PARTITION OF t DEFAULT; {ROWS}",
        "CREATE TABLE two PARTITION OF t FOR VALUES IN (2); CREATE TABLE c CLONE t",
        MISPLACED,
    ),
    "detach": (
        "CREATE TABLE t (v int, id int) PARTITION BY LIST (v); CREATE TABLE rest PARTITION OF t FOR VALUES IN (1); INSERT INTO t VALUES (1, 1), (1, 2)",
        "ALTER TABLE t ADD UNIQUE (v); ALTER TABLE t DETACH PARTITION rest; CREATE TABLE c CLONE rest",
        REPEATED,
    ),
}

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db, other = cluster.connect(), cluster.connect()

    def is_broken(level, setup, work, wrong_rows):
        db.execute(f"DROP TABLE IF EXISTS c, t, p; DROP TABLE IF EXISTS rest; {setup}")
        db.execute(f"BEGIN ISOLATION LEVEL {level}; TABLE t")
        other.execute("DELETE FROM t WHERE id = 2")
        outcome = rig.attempt(db, work)
        db.execute("COMMIT")
        return outcome not in ("40001", "23505") and db.execute(wrong_rows).fetchone() != (0,)

    control, broken = ([name for name, case in CASES.items() if is_broken(level, *case)] for level in ("READ COMMITTED", "REPEATABLE READ"))
if control:
    rig.undecided(f"the control failed for {control}")
rig.verdict(broken, f"the clone broke a key or a bound after {broken}")
