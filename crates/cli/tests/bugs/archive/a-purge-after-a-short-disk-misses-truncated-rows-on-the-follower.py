"""A table is truncated, and the first site later sheds its history for lack of room. `purge_history` then leaves the truncated rows on the follower, where a new grantee reads them.

Promise: docs/undo.md: purge_history "removes the unnamed past of the table ... on followers too".
Cause: a purge names the storages that Leader::storages_ever_of finds in the pages that the first site still has. The follower's history goes further back, to a storage that is in none.
Control: with CONTROL=1 no disk is short, and the follower gives 72000.
"""

import os
import shutil

import _sites
import rig
from _disks import small_disks

with _sites.two_sites() as (first, second, catch_up), small_disks(first, 400) as disks:
    db = first.connect()
    db.execute("CREATE USER ann; CREATE TABLE payment AS SELECT id, 'secret' AS card, random() FROM generate_series(1, 300000) id DISTRIBUTED BY (id)")
    catch_up()
    [(moment,)] = rig.attempt(second.connect(), "SELECT now()::text")
    db.execute("TRUNCATE payment")
    # A named snapshot ends a page of the timeline, as 1 MiB of commits would.
    for _ in range(4):
        db.execute("SELECT ledgerline.keep_snapshot('close')")
        db.execute("SELECT ledgerline.drop_snapshot('close')")
        db.execute("CREATE TABLE stage AS SELECT random() FROM generate_series(1, 300000)")
        db.execute("DROP TABLE stage")
    catch_up()

    if "CONTROL" not in os.environ:
        for disk in disks:
            with open(disk / "filler", "wb") as filler:
                os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disk).free - (5 << 20))
        shed = "SELECT last_shed IS NOT NULL AND disk_bytes = 0 FROM gp_stat_history"
        if not rig.processes.wait_for(lambda: rig.attempt(db, shed) == [(True,)], 120, every=0.5):
            rig.undecided("no history was shed")
        for disk in disks:
            (disk / "filler").unlink()
    db.execute("SELECT ledgerline.purge_history('payment')")
    db.execute("GRANT SELECT ON payment TO ann")
    catch_up()
    past = rig.attempt(second.connect(user="ann"), f"SELECT DISTINCT card FROM payment FOR SYSTEM_TIME AS OF '{moment}'")
rig.verdict(past == [("secret",)], f"after the purge, ann reads the follower's past as {past}")
