"""Each row of a long VALUES passes a subquery to a PL/pgSQL function. The INSERT's time grows with the square of its rows, and PostgreSQL's does not.

Promise: no query hangs. By docs/functions.md, such a call costs "what its statements cost".
Cause: a call whose argument is a subquery needs a binding of the whole statement for itself. See crates/sql/src/routine/later_calls.rs.
Control: the same function of constants.
"""

import rig

ROWS = 10_000
SETUP = """
CREATE TABLE parcel (id int, label text);
CREATE FUNCTION label(id bigint) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN 'p' || id; END $$"""

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    connection = cluster.connect()
    connection.execute(SETUP)

    def insert(argument):
        return rig.attempt(connection, "INSERT INTO parcel VALUES " + ", ".join(f"({n}, label({argument.format(n=n)}))" for n in range(ROWS)))

    if insert("{n}") != f"INSERT 0 {ROWS}":
        rig.undecided("the control failed")
    connection.execute("SET statement_timeout = '30s'")
    got = insert("(SELECT count(*) + {n} FROM parcel)")
    rig.verdict(got != f"INSERT 0 {ROWS}", f"the INSERT gave {got}")
