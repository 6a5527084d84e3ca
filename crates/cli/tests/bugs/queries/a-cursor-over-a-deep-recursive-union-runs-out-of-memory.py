"""A cursor reads a recursive UNION of over 1,000 rounds that ends by itself. It fails with 53200 once 16 MiB of rows have been seen.

Promise: a result equals that of a single-node reference run. Release 0.3.0 gave it.
Cause: such a cursor goes over to the interpreter in crates/dispatch/src/row_by_row, which cannot spill.
Control: the same query without a cursor.
"""

import rig

ROUNDS = 10000
# It would take a second for the interpreter to start otherwise.
SETTINGS = "SET ledgerline.force_probes = on"
WALK = f"WITH RECURSIVE walk (n, pad) AS (SELECT 0, repeat('x', 2000) UNION SELECT n + sign({ROUNDS} - 1 - n)::int, pad FROM walk)"
QUERIES = [f"{WALK} SELECT n, row_number() OVER () FROM walk", f"{WALK} SELECT n, b.n FROM walk LEFT JOIN bay b USING (n)"]

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE bay AS SELECT generate_series(1, 5) AS n")
    controls = [db.execute(query).fetchall() for query in QUERIES]
    if any(len(rows) != ROUNDS for rows in controls):
        rig.undecided("the control has too few rows")
    db.execute(SETTINGS)
    faults = []
    for query, control in zip(QUERIES, controls):
        with db.transaction(force_rollback=True):
            db.execute(f"DECLARE steps CURSOR FOR {query}")
            first, rest = db.execute("FETCH 3 steps").fetchall(), rig.attempt(db, "FETCH ALL steps")
        if isinstance(rest, str):
            faults.append(rest)
        elif sorted(first + rest) != sorted(control) or "OVER" in query and first + rest != control:
            faults.append(f"{len(first + rest)} other rows")
    rig.verdict(faults, f"the cursors gave {faults or 'their rows'}")
