"""A driver reads a portal that calls `public.label`, writes, and sets a role whose own schema has a `label` too. The later rows are those of that function.

Promise: as in PostgreSQL, a portal's names mean what they did at its Bind.
Cause: `late_outputs_for` in crates/session/src/session/late_outputs.rs binds the outputs again, with `$user` as the role of the fetch.
Control: the same fetches without SET ROLE.
"""

import rig
from _wire import SYNC, Client, bind, execute, parse, query

SETUP = """
    CREATE TABLE spent (amount int); CREATE TABLE purchase AS SELECT generate_series(1, 3) AS id;
    CREATE FUNCTION label(id int) RETURNS bigint LANGUAGE sql AS 'SELECT id * 100 + count(*) FROM public.spent';
    CREATE ROLE clerk; CREATE SCHEMA clerk AUTHORIZATION clerk; GRANT SELECT ON spent, purchase TO clerk;
    CREATE FUNCTION clerk.label(id int) RETURNS bigint LANGUAGE sql AS 'SELECT -1::bigint'"""

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    cluster.connect().execute(SETUP)
    client = Client(cluster)

    def fetched(between):
        client.exchange(query("BEGIN"))
        seen = client.exchange(parse("SELECT label(id) FROM purchase ORDER BY id"), bind(portal="p"), execute("p", rows=1), SYNC)
        seen += client.exchange(query(between)) + client.exchange(execute("p"), SYNC)
        client.exchange(query("ROLLBACK"))
        return seen

    control = fetched("INSERT INTO spent VALUES (1)")
    if control != ["100", "201", "301"]:
        rig.undecided(f"the control gave {control}")
    seen = fetched("INSERT INTO spent VALUES (1); SET LOCAL ROLE clerk")
    rig.verdict(seen != control, f"the portal gave {seen} after SET ROLE, and {control} without")
