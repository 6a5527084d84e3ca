"""A cursor numbers the rows of an endless recursive UNION. PostgreSQL gives as many as are fetched. Here they stop once 16 MiB of rows have been kept.

Cause: the interpreter in crates/dispatch/src/row_by_row remembers the rows of a UNION in memory, and gives up. The plan, which goes on, never ends.
Control: the first 6 MB come.
"""

import rig

HALF = 3000
WALK = "WITH RECURSIVE walk (n, pad) AS (SELECT 1, repeat('x', 2000) UNION SELECT n + 1, pad FROM walk)"

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    # It would take a second for the interpreter to start otherwise.
    db.execute("SET ledgerline.force_probes = on")
    db.execute(f"BEGIN; DECLARE steps CURSOR FOR {WALK} SELECT n, row_number() OVER () FROM walk")
    numbered = [(n, n) for n in range(1, 2 * HALF + 1)]
    if rig.attempt_within(30, cluster, db, f"FETCH {HALF} steps") != numbered[:HALF]:
        rig.undecided("the first rows do not come")
    rest = rig.attempt_within(30, cluster, db, f"FETCH {HALF} steps")
    rig.verdict(rest != numbered[HALF:], f"the second fetch gave {rest!s:.60}")
