"""An INSERT has some thousands of rows of VALUES, as a driver's bulk insert does, and each calls a PL/pgSQL function on a constant.
Its time grows with the square of its rows: 10 s for 1,000, and so over ten minutes for 10,000. PostgreSQL takes 0.01 s for 1,000.

Promise: routines act as in PostgreSQL. By docs/functions.md, such a call costs "what its statements cost".
Cause: `resolve_locking` in crates/session/src/session/execute.rs makes one call, and then binds the whole statement again.
Each binding also searches `calls.answered` for each call, in `result_of` of crates/sql/src/routine/interpreted.rs.
Control: the same function in SQL, which is inlined.
"""

import rig

ROWS = 10_000
SETUP = """
CREATE TABLE parcel (id int, zone text);
CREATE FUNCTION in_sql(id int) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT 'z' || id $$;
CREATE FUNCTION in_plpgsql(id int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN 'z' || id; END $$;
"""

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    connection = cluster.connect()
    connection.execute(SETUP)

    def insert(function):
        return rig.attempt_within(90, cluster, connection, "INSERT INTO parcel VALUES " + ", ".join(f"({n}, {function}({n}))" for n in range(ROWS)))

    if insert("in_sql") != f"INSERT 0 {ROWS}":
        rig.undecided("the control failed")
    got = insert("in_plpgsql")
    rig.verdict(got != f"INSERT 0 {ROWS}", f"the INSERT gave {got}")
