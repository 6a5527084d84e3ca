"""ON CONFLICT DO NOTHING of some thousands of rows drops one whose key an open DELETE has freed. Both commit, and the table has neither row.
PostgreSQL waits for the DELETE, and stores the new row. It is enough to propose two keys often.

Promise: docs/keys.md: upserts "mean what they do in PostgreSQL 15". docs/locks.md says that such a statement does not wait.
Cause: crates/session/src/session/attempts.rs, `lock_rows_met`, skips `add_unchanged_rows` if the segments had too many rows to name.
The statement is then run again, and `await_proposed_keys` (proposed_keys.rs) calls `await_modifiers` only for a first attempt.
Control: the same with ten rows.
"""

from concurrent.futures import ThreadPoolExecutor

import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    loader, deleter, observer = cluster.connect(), cluster.connect(), cluster.connect()
    [(pid,)] = rig.attempt(loader, "SELECT pg_backend_pid()")

    def first_row_after_a_load(rows):
        deleter.execute("DROP TABLE IF EXISTS rate; CREATE TABLE rate (id int PRIMARY KEY, version text); INSERT INTO rate VALUES (1, 'old')")
        deleter.execute("BEGIN; DELETE FROM rate WHERE id = 1")
        with ThreadPoolExecutor() as pool:
            load = pool.submit(loader.execute, f"INSERT INTO rate SELECT n, 'new' FROM generate_series(1, {rows}) n ON CONFLICT DO NOTHING")
            while not load.done() and not any(observer.execute(f"SELECT pg_blocking_pids({pid})").fetchone()[0]):
                pass
            deleter.execute("COMMIT")
            load.result()
        return rig.attempt(deleter, "SELECT version FROM rate WHERE id = 1")

    if (control := first_row_after_a_load(10)) != [("new",)]:
        rig.undecided(f"the control gave {control}")
    found = first_row_after_a_load(9_000)
    rig.verdict(found != [("new",)], f"the rows with the first key: {found}")
