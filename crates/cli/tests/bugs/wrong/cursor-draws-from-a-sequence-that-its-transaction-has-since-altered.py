"""A cursor that calls nextval goes on with the old counter after its own transaction alters the sequence, so values are given twice.

ALTER SEQUENCE starts a new counter where the old one stands. The cursor's query is served by the view of its DECLARE (Served,
crates/dispatch/src/sequences.rs), which knows only the old one. If the transaction had neither locked nor written by then, that view
has no transaction either, and the cursor waits for its own transaction's lock until it is cancelled. PostgreSQL's cursor follows the change.
"""

import rig

ROWS = 3_000_000  # far more than a cursor computes ahead

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    session = cluster.connect()
    session.execute("CREATE SEQUENCE s; CREATE TABLE t (n int)")
    session.execute("BEGIN; INSERT INTO t VALUES (1)")
    session.execute(f"DECLARE c CURSOR FOR SELECT nextval('s') FROM generate_series(1, {ROWS})")
    session.execute("ALTER SEQUENCE s INCREMENT 1")
    session.execute("MOVE ALL c")
    drawn = session.execute("SELECT nextval('s')").fetchone()[0]
    rig.verdict(drawn <= ROWS, f"after the cursor had drawn {ROWS} values, nextval gave {drawn}")
