"""Each row of a long VALUES passes `nextval` to a PL/pgSQL function. The INSERT takes minutes, and PostgreSQL's does not.

Promise: no query hangs. By docs/functions.md, such a call costs "what its statements cost".
Cause: each `nextval` among the calls is a query of its own. See crates/sql/src/routine/later_calls.rs.
Control: the same function of constants.
"""

import rig

ROWS = 10_000
SETUP = """
CREATE TABLE parcel (id int, label text); CREATE SEQUENCE ticket;
CREATE FUNCTION label(id bigint) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN 'p' || id; END $$"""

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    connection = cluster.connect()
    connection.execute(SETUP)

    def insert(argument):
        return rig.attempt(connection, "INSERT INTO parcel VALUES " + ", ".join(f"({n}, label({argument or n}))" for n in range(ROWS)))

    if insert(None) != f"INSERT 0 {ROWS}":
        rig.undecided("the control failed")
    connection.execute("SET statement_timeout = '30s'")
    got = insert("nextval('ticket')")
    rig.verdict(got != f"INSERT 0 {ROWS}", f"the INSERT gave {got}")
