"""A function that runs a query is called though CASE keeps every row from it, if it stands above a LIMIT. Its loop then never ends.

Promise: a CASE branch that no row takes makes no call, as in PostgreSQL.
Cause: a trial run may see other rows than the statement, and such a function could not be left to the plan. See journal/unneeded-calls.md.
Control: the query answers with a step of 1.
"""

import rig

SETUP = """
    CREATE TABLE contract AS SELECT 1 AS parts;
    CREATE FUNCTION rest(step int) RETURNS int LANGUAGE plpgsql AS $$
    DECLARE total int := (SELECT sum(parts) FROM contract);
    BEGIN WHILE total > 0 LOOP total := total - step; END LOOP; RETURN total; END $$"""
QUERY = "SELECT CASE WHEN parts > 1 THEN rest({}) ELSE 1 END FROM (TABLE contract LIMIT 1) s"

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute(SETUP)
    if (control := rig.attempt(db, QUERY.format(1))) != [(1,)]:
        rig.undecided(f"the control gave {control}")
    db.execute("SET statement_timeout = '10s'")
    got = rig.attempt(db, QUERY.format(0))
    rig.verdict(got not in ([(1,)], "0A000"), f"the query gave {got}")
