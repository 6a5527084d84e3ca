"""A column's default draws a random row. An INSERT that says DEFAULT in each of 1,000 rows runs for minutes, long past its timeout.

Promise: no query hangs, and statement_timeout ends a statement. Release 0.3.0 took under a second, though it drew only once.
Cause: `drawn_default` in crates/sql/src/routine/calling_row.rs makes a subquery of each DEFAULT.
Control: the same rows with the column left out.
"""

from concurrent.futures import ThreadPoolExecutor, wait

import rig

ROWS = 1000

with ThreadPoolExecutor() as pool, rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    processes = cluster.processes()
    db = cluster.connect()
    db.execute("""CREATE TABLE agent AS SELECT generate_series(1, 50) AS id;
        CREATE FUNCTION pick() RETURNS int LANGUAGE sql AS $$SELECT id FROM agent ORDER BY id OFFSET floor(random() * 50) LIMIT 1$$;
        CREATE TABLE ticket (id int, agent int DEFAULT pick());
        SET statement_timeout = '12s'""")
    control = rig.attempt(db, "INSERT INTO ticket (id) VALUES " + ", ".join(f"({n})" for n in range(ROWS)))
    if control != f"INSERT 0 {ROWS}":
        rig.undecided(f"the control gave {control}")
    insert = pool.submit(rig.attempt, db, "INSERT INTO ticket VALUES " + ", ".join(f"({n}, DEFAULT)" for n in range(ROWS)))
    got = insert.result() if wait([insert], timeout=25).done else "nothing in 25 s"
    cluster.signal(processes)
rig.verdict(got != control, f"under a timeout of 12 s, the INSERT gave {got}")
