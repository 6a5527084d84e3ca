"""A query calls `setval` for each row, beside a PL/pgSQL function that reads the sequence. It gives 0A000, but the sequence has been set.

Promise: docs/volatile-calls.md: a statement that is refused for its effects "gives 0A000, without effect".
Cause: an interpreted function is refused only when it reaches a query, by when the calls to its left have been made.
Control: `nextval` in the function's place is refused without effect.
"""

import rig

SETUP = """CREATE SEQUENCE ticket;
CREATE FUNCTION latest() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT last_value FROM ticket); END $$"""

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute(SETUP)

    def beside(call):
        return rig.attempt(db, f"SELECT setval('ticket', 100 * n), {call} FROM generate_series(1, 3) n"), rig.attempt(db, "SELECT last_value FROM ticket")

    if (control := beside("nextval('ticket')")) != ("0A000", [(1,)]):
        rig.undecided(f"the control gave {control}")
    got = beside("latest()")
    rig.verdict(got not in (control, ([(100, 100), (200, 200), (300, 300)], [(300,)])), f"the query and the sequence gave {got}")
