"""A function with constant arguments is called though CASE keeps every row from it, if it stands beside a volatile expression,
or above a LIMIT, a recursion or a system view. The CASE is what keeps its loop finite, so the query never ends.

Promise: a CASE branch that no row takes makes no call, as in PostgreSQL. docs/functions.md admits the fault.
Cause: `resolve_locking` in crates/session/src/session/execute.rs makes such a call before its statement. It learns by a trial run whether a row
needs it, but only where two runs must compute the same rows. See journal/unneeded-calls.md.
Control: each query answers with a step of 1, and one of the plain table does with a step of 0.
"""

import rig

SETUP = """
    CREATE TABLE contract AS SELECT 1 AS parts;
    CREATE FUNCTION instalments(total int, step int) RETURNS int LANGUAGE plpgsql AS $$
    DECLARE n int := 0;
    BEGIN WHILE total > 0 LOOP total := total - step; n := least(n + 1, 1000); END LOOP; RETURN n; END $$"""
QUERY = "SELECT CASE WHEN parts > 1 THEN instalments(12, {}) ELSE 1 END {}"
ENDINGS = {
    "volatile": "+ floor(random())::int FROM contract",
    "limit": "FROM (TABLE contract LIMIT 1) s",
    "recursion": "FROM (WITH RECURSIVE r (parts) AS (TABLE contract UNION TABLE r) TABLE r) s",
    "system view": "FROM (SELECT sign(pid) AS parts FROM pg_stat_activity WHERE pid = pg_backend_pid()) s",
}

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute(SETUP)
    controls = [rig.attempt(db, sql) for sql in (QUERY.format(0, "FROM contract"), *(QUERY.format(1, ending) for ending in ENDINGS.values()))]
    if any(answer != [(1,)] for answer in controls):
        rig.undecided(f"the controls gave {controls}")
    db.execute("SET statement_timeout = '60s'")
    seen = {name: rig.attempt(db, QUERY.format(0, ending)) for name, ending in ENDINGS.items()}
    rig.verdict(any(answer not in ([(1,)], "0A000") for answer in seen.values()), f"the queries gave {seen}")
