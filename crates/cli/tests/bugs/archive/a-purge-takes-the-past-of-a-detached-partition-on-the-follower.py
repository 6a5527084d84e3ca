"""A partition is detached, its former table is purged, and it is then truncated or dropped by mistake. The first site keeps its past.
The follower purges it too, though nobody asked for that: AS OF gives 72000, even for a moment after the DETACH.

Promise: docs/undo.md: a purge removes the past "of the table, and of those that were dropped under its name". Other tables keep theirs, on a follower too.
Cause: `Holders::storages_of` gives every storage that the purged table ever had. The first site spares those that another table has at the purge.
`implied_purges` spares only those that are live at the end of the way.
Control: the first site, and a partition that is detached and truncated in the same way from a table that is not purged.
"""

import _sites
import rig

with _sites.two_sites() as (first, second, catch_up):

    def past(cluster, table):
        return rig.attempt(cluster.connect(), f"SELECT year FROM {table} FOR SYSTEM_TIME AS OF '{moment}'")

    db = first.connect()
    for table in "payment", "control":
        db.execute(f"CREATE TABLE {table} (year int) PARTITION BY LIST (year)")
        db.execute(f"CREATE TABLE old_{table} PARTITION OF {table} FOR VALUES IN (1); CREATE TABLE new_{table} PARTITION OF {table} DEFAULT")
        db.execute(f"INSERT INTO {table} VALUES (1), (2)")
    catch_up()
    db.execute("ALTER TABLE payment DETACH PARTITION old_payment; ALTER TABLE control DETACH PARTITION old_control")
    catch_up()
    [(moment,)] = rig.attempt(second.connect(), "SELECT now()::text")
    db.execute("SELECT ledgerline.purge_history('payment')")
    db.execute("TRUNCATE old_payment, old_control")
    catch_up()
    if (controls := [past(first, "old_payment"), past(second, "old_control")]) != [[(1,)]] * 2:
        rig.undecided(f"the controls gave {controls}")
    seen = past(second, "old_payment")
    rig.verdict(seen != [(1,)], f"on the follower, the past of a table that was not purged gives {seen}")
