"""The view of entitlements that a policy's function reads is swapped for a stricter one, by renaming. An open REPEATABLE READ transaction goes on reading every row.
So it does after a closer overload of a function that the body calls is made.

Promise: docs/row-security.md: a change takes effect with the next statement, or the transaction gets 40001. PostgreSQL reads the new view.
Cause: `Drift::uses_redefined` compares the objects that the body named at the snapshot by their ids, and a view only by its query. It does not ask what the names mean now.
Control: CREATE OR REPLACE VIEW gives 40001.
"""

import rig

SETUP = """
DROP SCHEMA IF EXISTS billing CASCADE;
CREATE SCHEMA billing;
CREATE TABLE payment AS SELECT generate_series(1, 4) AS id;
CREATE VIEW allowed AS SELECT generate_series(1, 4) AS id;
CREATE VIEW stricter AS SELECT 1 AS id;
CREATE FUNCTION admits(wanted int) RETURNS bool STABLE LANGUAGE sql AS 'SELECT wanted IN (TABLE allowed)';
ALTER TABLE payment ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON payment USING (admits(id));
GRANT USAGE ON SCHEMA billing TO clerk;
GRANT SELECT ON payment, allowed, stricter TO clerk
"""


def seen_after(change):
    db.execute(SETUP)
    clerk.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM payment")
    db.execute(change)
    seen = rig.attempt(clerk, "SELECT count(*) FROM payment")
    clerk.execute("ROLLBACK")
    return seen


with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect(options="-c search_path=billing")
    db.execute("CREATE USER clerk")
    clerk = cluster.connect(user="clerk", options="-c search_path=billing")
    if (control := seen_after("CREATE OR REPLACE VIEW allowed AS SELECT 1 AS id")) not in ("40001", [(1,)]):
        rig.undecided(f"the control gave {control}")
    seen = seen_after("ALTER VIEW allowed RENAME TO former; ALTER VIEW stricter RENAME TO allowed")
    rig.verdict(seen not in ("40001", [(1,)]), f"one row is allowed, and the open transaction counts {seen}")
