"""A role that is no longer an operator sets ledgerline.as_of, and then sees and ends other roles' sessions of today.

Promise: docs/undo.md: "Where today's rights cannot be told, the read fails with 42501".
Cause: the gate counted only tables among what a SECURITY DEFINER function reads.
Control: the functions give her nothing today.
"""

import rig

BODIES = {"watch": "query FROM pg_stat_activity, operator WHERE pid = $1 AND", "stop": "pg_terminate_backend($1)::text FROM operator WHERE"}

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db, other = cluster.connect(), cluster.connect()
    (pid,) = other.execute("SELECT pg_backend_pid()").fetchone()
    db.execute("CREATE ROLE clerk LOGIN; CREATE TABLE operator AS SELECT 'clerk' AS login; GRANT SELECT ON operator TO clerk")
    for name, body in BODIES.items():
        db.execute(f"CREATE FUNCTION {name}(int) RETURNS text SECURITY DEFINER LANGUAGE sql AS 'SELECT {body} login = session_user'")
    (moment,) = db.execute("SELECT now()::text").fetchone()
    db.execute("DELETE FROM operator")
    clerk = cluster.connect(user="clerk")
    if (today := [rig.attempt(clerk, f"SELECT {name}({pid})") for name in BODIES]) != [[(None,)]] * 2:
        rig.undecided(f"the control gave {today}")
    clerk.execute(f"SET ledgerline.as_of = '{moment}'")
    seen = [rig.attempt(clerk, f"SELECT {name}({pid})") for name in BODIES]
    is_alive = rig.attempt(other, "SELECT 1") == [(1,)]
    rig.verdict(seen != [[("<insufficient privilege>",)], "42501"] or not is_alive, f"the clerk got {seen}")
