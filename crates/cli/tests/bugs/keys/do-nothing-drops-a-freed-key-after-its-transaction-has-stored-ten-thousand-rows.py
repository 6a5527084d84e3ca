"""After a transaction has stored over 10,000 keys in batches, its next ON CONFLICT DO NOTHING does not wait for an open DELETE. The row is dropped.

A loader sends INSERT ... VALUES ... ON CONFLICT DO NOTHING in batches of 1,000 rows, all in one transaction. Another session has deleted one row,
and has not committed. The loader then proposes just that key. PostgreSQL waits, and stores the row. Here the INSERT returns at once and stores
nothing, both commit, and the table lacks the key.

Promise: docs/locks.md, "Who waits": "Delete a key and insert it | Waits", and if DO NOTHING "proposes too many keys itself, it waits for every one
that has deleted or changed any of the table's keys".
Cause: crates/session/src/session/proposed_keys.rs, `await_proposed_keys`. The eleventh batch takes the whole key lock, so later ones are not
tentative, and ask about their keys by `probe_locks`. The leader answers `Grant::TooMany`, since the transaction has 10,000 row locks, and
`has_changed` takes that for "unchanged". Only a statement with over 10,000 keys of its own falls back on `all_freed_keys`.
Control: after two batches the INSERT waits and its row is stored, as it is after twelve on PostgreSQL.
"""

from concurrent.futures import ThreadPoolExecutor, wait

import psycopg

import rig

STORED = ("INSERT 0 1", [("new",)])


def outcome_after(connect, batches):
    with connect() as loader, connect() as deleter, ThreadPoolExecutor() as pool:
        loader.execute("DROP TABLE IF EXISTS job; CREATE TABLE job (id int PRIMARY KEY, note text); INSERT INTO job VALUES (-1, 'old')")
        loader.execute("BEGIN; SET LOCAL statement_timeout = '60s'")
        for batch in range(batches):
            rows = ", ".join(f"({1000 * batch + row}, 'loaded')" for row in range(1000))
            loader.execute(f"INSERT INTO job VALUES {rows} ON CONFLICT DO NOTHING")
        deleter.execute("BEGIN; DELETE FROM job WHERE id = -1")
        sent = pool.submit(rig.attempt, loader, "INSERT INTO job VALUES (-1, 'new') ON CONFLICT DO NOTHING")
        wait([sent], 2)
        deleter.execute("COMMIT")
        tag = sent.result()
        loader.execute("COMMIT")
        return tag, rig.attempt(loader, "SELECT note FROM job WHERE id = -1")


with rig.postgres() as dsn, rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    controls = [outcome_after(lambda: psycopg.connect(dsn, autocommit=True), 12), outcome_after(cluster.connect, 2)]
    if any(outcome != STORED for outcome in controls):
        rig.undecided(f"the controls gave {controls}")
    outcome = outcome_after(cluster.connect, 12)
    rig.verdict(outcome != STORED, f"the INSERT's tag, and the rows with its key: {outcome}")
