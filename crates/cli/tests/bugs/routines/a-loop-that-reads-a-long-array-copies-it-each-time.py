"""A PL/pgSQL loop reads each element of a long array by its subscript. Its time grows with the square of the array's length.

Promise: what takes linear time in PostgreSQL does not take the square of its rows.
Cause: each expression is bound anew with a copy of every variable that it names, by `Binder::variable`.
Control: the same loop over ten elements.
"""

import rig

BLOCK = """DO $$ DECLARE ids int8[] := ARRAY(SELECT generate_series(1, 1500000)); total int8 := 0;
    BEGIN {} END LOOP; END $$"""

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    if rig.attempt_within(90, cluster, db, BLOCK.format("FOR n IN 1 .. 10 LOOP total := total + ids[n];")) != "DO":
        rig.undecided("the control failed")
    got = rig.attempt_within(90, cluster, db, BLOCK.format("FOR n IN 1 .. 1500000 BY 10 LOOP total := total + ids[n];"))
    rig.verdict(got != "DO", f"the loop gave {got}")
