"""A materialized view is renamed and dropped. Its owner cannot purge it by its last name.

Promise: docs/undo.md: `purge_history` removes the past of "dropped namesakes", for their owner.
Cause: the record of a drop has no name for a materialized view.
Control: its past can be read until then, even after purges by another role, by its earlier name and in another database.
"""

import time

import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE ROLE clerk")
    db.execute("CREATE DATABASE other")
    db.execute("CREATE MATERIALIZED VIEW draft AS SELECT 'secret' AS note")
    # A coordinator's time may be a second off.
    time.sleep(1.5)
    (moment,) = db.execute("SELECT now()::text").fetchone()
    time.sleep(1.5)
    db.execute("ALTER MATERIALIZED VIEW draft RENAME TO totals")
    db.execute("DROP MATERIALIZED VIEW totals")
    # This moves the view's definition from the timeline's tail to a page.
    db.execute("SELECT ledgerline.keep_snapshot('later')")
    purge = "SELECT ledgerline.purge_history('totals')"
    read = f"SELECT note FROM draft FOR SYSTEM_TIME AS OF '{moment}'"
    clerk = cluster.connect()
    clerk.execute("SET ROLE clerk")
    spared = [
        rig.attempt(clerk, purge),
        rig.attempt(db, "SELECT ledgerline.purge_history('draft')"),
        rig.attempt(cluster.connect(dbname="other"), purge),
        rig.attempt(db, "UNDROP TABLE totals"),
        rig.attempt(db, read),
    ]
    purged = [rig.attempt(db, purge), rig.attempt(db, read)]
    is_right = spared == ["42501", "42P01", "42P01", "42P01", [("secret",)]] and purged == [[(True,)], "72000"]
    rig.verdict(not is_right, f"what should spare it gave {spared}, and the purge and the past gave {purged}")
