"""A query reads each element of a long array of integers by its subscript, and a PL/pgSQL loop fills one element by element.
The time of each grows with the square of the array's length, so they take many minutes. PostgreSQL's grows with the length.

Promise: an array may take 16 MiB, and a query whose time is linear in PostgreSQL does not take the square of its rows.
Cause: `subscript` in crates/expr/src/functions/array.rs walks the array from its start for each row. `assign_element` in
crates/plpgsql/src/interpreter/statements.rs decodes and encodes the whole array for each assignment.
Control: the same sum by `unnest`, and the same loop over a scalar.
"""

import rig

LENGTH = 1_000_000
ARRAY = "'{" + ",".join(["1"] * LENGTH) + "}'::int[]"
LOOP = "DO $$ DECLARE ids int[]; id int; BEGIN FOR n IN 1 .. 100000 LOOP {} := n; END LOOP; END $$"
CONTROLS = [f"SELECT sum(n) FROM unnest({ARRAY}) n", LOOP.format("id")]
TRIALS = [f"SELECT sum(({ARRAY})[n]) FROM generate_series(1, {LENGTH}) n", LOOP.format("ids[n]")]
ANSWERS = [[(LENGTH,)], "DO"]

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:

    def answer(sql):
        return rig.attempt_within(45, cluster, cluster.connect(), sql)

    if list(map(answer, CONTROLS)) != ANSWERS:
        rig.undecided("a control failed")
    got = list(map(answer, TRIALS))
    rig.verdict(got != ANSWERS, f"the query and the loop gave {got}")
