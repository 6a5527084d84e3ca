"""An owner masks card numbers, vacuums the table, purges its history and only then grants it, as the manual says. The follower takes the grant but not the purge,
so the new reader gets the numbers there. Nor can anyone purge them on the follower, which gives 25006.

Promise: docs/undo.md: "purge the history of values that you overwrite in order to hide them", after which only "Named snapshots, clones and the archive keep their rows".
Cause: a purge is a `TimelineChange` and no commit, so no `Record` of crates/archive/src/log.rs has it. A follower's sessions are read-only, which also bars them from its own history.
Control: with CONTROL=1 the follower begins after the purge.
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
    db.execute("CREATE ROLE clerk LOGIN PASSWORD 'clerk'; CREATE TABLE card AS SELECT 1 AS id, '4111 1111' AS number")
    if "CONTROL" not in os.environ:
        catch_up()
    time.sleep(3)  # for the follower's first page of history
    (before,) = db.execute("SELECT now()::text").fetchone()
    for sql in "UPDATE card SET number = 'masked'", "VACUUM card", "SELECT ledgerline.purge_history('card')", "GRANT SELECT ON card TO clerk":
        db.execute(sql)
    catch_up()

    purged = rig.attempt(second.connect(), "SELECT ledgerline.purge_history('card')")
    seen = rig.attempt(second.connect(user="clerk", password="clerk"), f"SELECT number FROM card FOR SYSTEM_TIME AS OF '{before}'")
    rig.verdict(seen == [("4111 1111",)], f"on the follower a purge gave {purged}, and the clerk read {seen}")
