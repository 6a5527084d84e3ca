"""A table is truncated, and the first site later sheds its history for lack of room. `purge_history` then leaves the truncated rows on the follower, where a new grantee reads them.

Promise: docs/undo.md: purge_history "removes the unnamed past of the table ... on followers too".
Cause: a purge names the storages that Leader::storages_ever_of finds in the pages that the first site still has. The follower's history goes further back, to a storage that is in none.
Control: with CONTROL=1 no disk is short, and the follower gives 72000.
"""

import os

import _sites
import rig
from _disks import small_disks
from _room import DISK_MIB, LOAD_FLOOR, leave_free, now, rows

with _sites.two_sites() as (first, second, catch_up), small_disks(first, DISK_MIB) as disks:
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
        last_page = now(db)
        db.execute("DROP TABLE stage")
    catch_up()

    if "CONTROL" not in os.environ:

        def has_shed_all_pages():
            leave_free(disks, LOAD_FLOOR + 0.2)
            rig.attempt(db, f"INSERT INTO reading {rows(30_000)}")
            return rig.attempt(db, f"SELECT last_shed IS NOT NULL AND oldest > '{last_page}' FROM gp_stat_history") == [(True,)]

        db.execute("CREATE TABLE reading (id int, hash bytea)")
        if not rig.processes.wait_for(has_shed_all_pages, 120, every=0.5):
            rig.undecided("no history was shed")
        for disk in disks:
            (disk / "filler").unlink()
    db.execute("SELECT ledgerline.purge_history('payment')")
    db.execute("GRANT SELECT ON payment TO ann")
    catch_up()
    past = rig.attempt(second.connect(user="ann"), f"SELECT DISTINCT card FROM payment FOR SYSTEM_TIME AS OF '{moment}'")
rig.verdict(past == [("secret",)], f"after the purge, ann reads the follower's past as {past}")
