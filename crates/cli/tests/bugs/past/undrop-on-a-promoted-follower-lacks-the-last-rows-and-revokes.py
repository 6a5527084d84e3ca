"""Rows are loaded and a grant is revoked, and within the same catch-up the table is dropped. `promote` says that no commit was lost. UNDROP then succeeds, but gives
the table without those rows, and with the revoked grant. A catch-up spans ten seconds, or up to five minutes on a follower that is behind.

Promise: docs/undo.md: UNDROP gives the table "as it was before that transaction", with the grants "that it had".
Cause: `take_way` in crates/coordinator/src/following.rs makes one commit of many, and skips the files of a table that is gone by its end. `note_drops` in
crates/protocol/src/state/timeline.rs then offers the table as of the catch-up before.
Control: with CONTROL=1 the follower catches up before the DROP.
"""

import os
import tempfile
import time

import rig

with (
    tempfile.TemporaryDirectory() as folder,
    rig.Cluster("--archive", archive := f"{folder}/archive", hosts=3, segments_per_host=1) as first,
    rig.Cluster(hosts=3, segments_per_host=1, port=13000) as second,
):

    def catch_up():
        if first.command("backup").returncode or second.command("restore", "--from", archive, "--follow").returncode:
            rig.undecided("the follower did not catch up")

    db = first.connect()
    db.execute("CREATE ROLE ann; CREATE TABLE payment AS SELECT 1 AS id; GRANT SELECT ON payment TO ann")
    catch_up()
    time.sleep(3)  # for the follower's first page of history
    catch_up()  # the next record is now ten seconds off
    db.execute("INSERT INTO payment SELECT generate_series(2, 1000); REVOKE SELECT ON payment FROM ann")
    if "CONTROL" in os.environ:
        catch_up()
    db.execute("DROP TABLE payment")
    catch_up()
    if second.command("promote").returncode:
        rig.undecided("the follower was not promoted")

    db = second.connect()
    outcome = rig.attempt(db, "UNDROP TABLE payment")
    rows = rig.attempt(db, "SELECT count(*), has_table_privilege('ann', 'payment', 'SELECT') FROM payment")
    rig.verdict(rows not in ([(1000, False)], "42P01"), f"UNDROP gave {outcome}; the count, and whether ann may read: {rows}")
