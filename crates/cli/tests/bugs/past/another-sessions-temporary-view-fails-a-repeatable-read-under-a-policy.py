"""A policy's function has the word "execute" in a string. Another session that has a temporary view ends, and a read-only REPEATABLE READ transaction gets 40001.
So it does when any unrelated view or function is dropped or replaced.

Promise: docs/row-security.md: 40001 comes if "a function or a view that the policy uses has been redefined". In PostgreSQL a read-only REPEATABLE READ never gets it.
Cause: `Reach::note_routine` takes the word anywhere in a body for dynamic SQL, which a policy cannot run. `Drift::uses_redefined` then counts every view, even a temporary one.
Control: the same with the word "read".
"""

import rig

SETUP = """
CREATE TABLE permit AS SELECT unnest(ARRAY['read', 'execute']) AS action;
CREATE TABLE job AS SELECT 1 AS id;
ALTER TABLE job ENABLE ROW LEVEL SECURITY;
CREATE FUNCTION may() RETURNS bool STABLE LANGUAGE sql AS 'SELECT true';
CREATE POLICY own ON job USING (may());
CREATE USER clerk;
GRANT SELECT ON job, permit TO clerk
"""


def seen_with(word):
    db.execute(f"CREATE OR REPLACE FUNCTION may() RETURNS bool STABLE LANGUAGE sql AS $$SELECT EXISTS (SELECT FROM permit WHERE action = '{word}')$$")
    db.execute("CREATE TEMPORARY VIEW scratch AS SELECT 1")
    clerk.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; TABLE job")
    db.execute("DISCARD TEMP")
    seen = rig.attempt(clerk, "TABLE job")
    clerk.execute("ROLLBACK")
    return seen


with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute(SETUP)
    clerk = cluster.connect(user="clerk")
    if (control := seen_with("read")) != [(1,)]:
        rig.undecided(f"the control gave {control}")
    seen = seen_with("execute")
    rig.verdict(seen != [(1,)], f"after another session's temporary view has gone, the table gives {seen}")
