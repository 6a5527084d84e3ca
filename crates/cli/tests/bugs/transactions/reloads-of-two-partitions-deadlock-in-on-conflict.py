"""Two transactions each delete many rows of a partition of their own, and then insert one there with ON CONFLICT. One gets 40P01.
They share no row, key or partition. Release 0.3.0 and PostgreSQL commit both.

It takes a DO NOTHING that meets a row, or any ON CONFLICT that calls an interpreted function, even if that meets no row.

Promise: docs/locks.md: "UPDATE, DELETE, MERGE, INSERT and ON CONFLICT run at once on different rows of one table". It lets a
DO NOTHING "that meets a row" wait for a large DELETE, but no other ON CONFLICT.
Cause: crates/session/src/row_naming.rs, `unnamed_freed_keys`, is one mark for all of a table's partitions. Each DELETE holds it, and each
INSERT then waits for the other's, in `add_unchanged_rows` or in `await_proposed_keys` (session/proposed_keys.rs).
Control: the same with DELETEs of few rows.
"""

from concurrent.futures import ThreadPoolExecutor

import rig

INSERTS = {
    "DO NOTHING meets a row": "INSERT INTO scan VALUES ({first}, 1) ON CONFLICT DO NOTHING",
    "DO NOTHING calls a function": "INSERT INTO scan VALUES ({first} + 1, same(1)) ON CONFLICT DO NOTHING",
    "DO UPDATE calls a function": "INSERT INTO from_{first} VALUES ({first}, same(1)) ON CONFLICT (id) DO UPDATE SET n = 1",
}
with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    writers = {first: cluster.connect() for first in (0, 10_000)}
    db = cluster.connect()
    db.execute("CREATE FUNCTION same(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN FOR i IN 1..1 LOOP END LOOP; RETURN n; END'")
    db.execute("CREATE TABLE scan (id int PRIMARY KEY, n int) PARTITION BY RANGE (id)")
    for first in writers:
        db.execute(f"CREATE TABLE from_{first} PARTITION OF scan FOR VALUES FROM ({first}) TO ({first + 10_000})")

    def failures(insert, deleted):
        db.execute("TRUNCATE scan; INSERT INTO scan SELECT n, 0 FROM generate_series(0, 19999) n")
        for first, writer in writers.items():
            writer.execute(f"BEGIN; DELETE FROM scan WHERE id BETWEEN {first + 1} AND {first + deleted}")

        def finish(first):
            outcome = rig.attempt(writers[first], insert.format(first=first))
            writers[first].execute("COMMIT")
            return outcome

        with ThreadPoolExecutor() as pool:
            return [outcome for outcome in pool.map(finish, writers) if not outcome.startswith("INSERT")]

    failed = {}
    for name, insert in INSERTS.items():
        if control := failures(insert, 9):
            rig.undecided(f"the control gave {control} where {name}")
        if outcomes := failures(insert, 9_999):
            failed[name] = outcomes
    rig.verdict(bool(failed), f"reloads that failed: {failed}")
