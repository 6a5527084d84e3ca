"""Each row of a long VALUES passes a subquery to a PL/pgSQL function. The INSERT's time grows with the square of its rows, and PostgreSQL's does not.

Promise: no query hangs.
Cause: a call whose argument is a subquery needs a binding of the whole statement for itself. See crates/sql/src/routine/later_calls.rs.
Control: the same function of constants.
"""

import rig

ROWS = 2000
SETUP = """
CREATE TABLE parcel (id int, label text);
CREATE FUNCTION label(id bigint) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN 'p' || id; END $$"""

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    connection = cluster.connect()
    connection.execute(SETUP)

    def insert(argument):
        rows = ", ".join(f"({n}, label({argument.format(n=n)}))" for n in range(ROWS))
        return rig.attempt_within(15, cluster, connection, f"INSERT INTO parcel VALUES {rows}")

    if insert("{n}") != f"INSERT 0 {ROWS}":
        rig.undecided("the control failed")
    got = insert("(SELECT {n})")
    if got not in ("57014", f"INSERT 0 {ROWS}"):
        rig.undecided(f"the INSERT gave {got}")
    rig.verdict(got == "57014", f"the INSERT gave {got}")
