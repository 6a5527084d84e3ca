"""Each row of a long VALUES calls a PL/pgSQL function that changes a setting. The INSERT's time grows with the square of its rows, and PostgreSQL's does not.

Promise: no query hangs. By docs/functions.md, such a call costs "what its statements cost".
Cause: such a call needs a binding of the whole statement for itself. See crates/sql/src/routine/later_calls.rs.
Control: a function that only computes.
"""

import rig

ROWS = 10_000
SETUP = """
CREATE TABLE parcel (id int, label text);
CREATE FUNCTION label(id bigint) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN 'p' || id; END $$;
CREATE FUNCTION noted(id bigint) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN set_config('app.last', id::text, false); END $$"""

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    connection = cluster.connect()
    connection.execute(SETUP)

    def insert(function):
        return rig.attempt(connection, "INSERT INTO parcel VALUES " + ", ".join(f"({n}, {function}({n}))" for n in range(ROWS)))

    if insert("label") != f"INSERT 0 {ROWS}":
        rig.undecided("the control failed")
    connection.execute("SET statement_timeout = '30s'")
    got = insert("noted")
    if got not in ("57014", f"INSERT 0 {ROWS}"):
        rig.undecided(f"the INSERT gave {got}")
    rig.verdict(got == "57014", f"the INSERT gave {got}")
