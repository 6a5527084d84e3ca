"""Materialized views are dropped, one before a rollback of the first site and one after it. The follower keeps their past despite a purge.

Promise: docs/undo.md: `purge_history` removes the past of "dropped namesakes, on followers too".
Cause: the record of a drop has no name for a materialized view, and a rollback loses the definitions that had it.
Control: a view that is not purged keeps its past.
"""

import _sites
import rig

VIEWS = "control", "forgotten", "remembered"

with _sites.two_sites() as (first, second, catch_up):
    first.connect().execute("CREATE TABLE payment AS SELECT generate_series(1, 30) AS id DISTRIBUTED BY (id)")
    catch_up()
    for view in VIEWS:
        first.connect().execute(f"CREATE MATERIALIZED VIEW {view} AS SELECT id FROM payment")
    catch_up()
    [(moment,)] = rig.attempt(second.connect(), "SELECT now()::text")
    first.connect().execute("DROP MATERIALIZED VIEW control, forgotten")
    catch_up()
    _sites.roll_back(first)
    first.connect().execute("DROP MATERIALIZED VIEW remembered")
    purges = [rig.attempt(first.connect(), f"SELECT ledgerline.purge_history('{view}')") for view in VIEWS[1:]]
    catch_up()
    control, *pasts = (rig.attempt(second.connect(), f"SELECT count(*) FROM {view} FOR SYSTEM_TIME AS OF '{moment}'") for view in VIEWS)
    if control != [(30,)]:
        rig.undecided(f"the control gave {control}")
    rig.verdict(pasts != ["72000", "72000"], f"the purges gave {purges}, and the follower's past has {pasts}")
