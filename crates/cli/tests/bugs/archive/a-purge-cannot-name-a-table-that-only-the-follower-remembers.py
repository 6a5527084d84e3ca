"""A table is dropped, and the first site is then rolled back. `purge_history` gives 42P01 for it, while the follower still has its past.

Promise: docs/undo.md: purge_history removes the past of the tables "that were dropped under its name, on followers too".
Cause: a rollback makes the first site forget its dropped tables, and a follower is read-only.
Control: the purge of a new table of that name removes the past of another such table.
"""

import _sites
import rig

with _sites.two_sites() as (first, second, catch_up):
    for table in "control", "payment":
        first.connect().execute(f"CREATE TABLE {table} AS SELECT generate_series(1, 30) AS id DISTRIBUTED BY (id)")
    catch_up()
    [(moment,)] = rig.attempt(second.connect(), "SELECT now()::text")
    first.connect().execute("DROP TABLE control, payment")
    catch_up()
    _sites.roll_back(first)
    first.connect().execute("CREATE TABLE control (id int)")
    purges = [rig.attempt(first.connect(), f"SELECT ledgerline.purge_history('{table}')") for table in ("control", "payment")]
    catch_up()
    control, past = (rig.attempt(second.connect(), f"SELECT count(*) FROM {table} FOR SYSTEM_TIME AS OF '{moment}'") for table in ("control", "payment"))
    if control not in ("72000", "42P01"):
        rig.undecided(f"the control gave {control}")
    rig.verdict(past == [(30,)], f"the purges gave {purges}, and the follower's past has {past}")
