"""Each row of a long VALUES passes `nextval` to a PL/pgSQL function. The INSERT's time grew with the square of its rows.

Promise: no query hangs.
Cause: a call whose argument waited for an effect needed a binding of the whole statement for itself. See crates/sql/src/routine/later_calls.rs.
"""

import rig

# At the square of these, release 0.4.0 would take some 350 processor seconds.
ROWS = 2000
SETUP = """
CREATE TABLE parcel (id int, label text); CREATE SEQUENCE ticket;
CREATE FUNCTION label(id bigint) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN 'p' || id; END $$"""

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    connection = cluster.connect()
    connection.execute(SETUP)
    rows = ", ".join(f"({n}, label(nextval('ticket')))" for n in range(ROWS))
    got = rig.attempt_within(60, cluster, connection, f"INSERT INTO parcel VALUES {rows}")
    labels = rig.attempt(connection, "SELECT count(DISTINCT label) FROM parcel")
    rig.verdict((got, labels) != (f"INSERT 0 {ROWS}", [(ROWS,)]), f"the INSERT gave {got}, and {labels} labels")
