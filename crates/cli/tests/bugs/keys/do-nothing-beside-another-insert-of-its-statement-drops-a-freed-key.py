"""ON CONFLICT DO NOTHING does not wait for a large open DELETE, and drops its row, if another INSERT of the same statement stores as many
rows in the table as it drops. Both commit, and the table lacks the key.

Promise: docs/locks.md: "ON CONFLICT DO NOTHING that meets a row waits for every open transaction that has deleted or changed too many of the table's keys".
Cause: `note_freed_and_met_keys` in crates/session/src/row_naming.rs compares one INSERT's proposed rows with all that the statement stored in the table.
Control: the first round, in which the other INSERT stores two rows.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import rig


def keeps_key(cluster, other_rows):
    watcher, deleter, loader = (cluster.connect() for _ in range(3))
    watcher.execute("DROP TABLE IF EXISTS job; CREATE TABLE job (id int PRIMARY KEY); INSERT INTO job SELECT generate_series(1, 30000)")
    deleter.execute("BEGIN; DELETE FROM job WHERE id < 20000")
    waits = f"SELECT 1 FROM pg_stat_activity WHERE pid = {loader.info.backend_pid} AND wait_event_type = 'Lock'"
    with ThreadPoolExecutor() as pool:
        load = pool.submit(loader.execute, f"WITH other AS (INSERT INTO job VALUES {other_rows}) INSERT INTO job VALUES (1) ON CONFLICT DO NOTHING")
        while not load.done() and not watcher.execute(waits).fetchall():
            time.sleep(0.1)
        deleter.execute("COMMIT")
        load.result()
    return rig.attempt(watcher, "SELECT id FROM job WHERE id = 1") == [(1,)]


with rig.Cluster() as cluster:
    control, kept = keeps_key(cluster, "(-1), (-2)"), keeps_key(cluster, "(-1)")
    rig.verdict(not kept, f"the key is stored: {control} in the control, {kept} where the counts cancel")
