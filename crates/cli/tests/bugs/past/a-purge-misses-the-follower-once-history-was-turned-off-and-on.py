"""Values are masked. History is turned off and on again to erase them, and the table's history is purged as well. The follower still shows the old values.

Promise: docs/second-site.md: a follower "takes over `keep_history` and each `purge_history`".
Cause: a record has only the last `keep_history`, and not the floor that '0' has raised. `raise_floor` in crates/protocol/src/state/timeline.rs forgets purges below that floor.
Control: with CONTROL=1 there is only the purge.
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
    db.execute("CREATE TABLE card AS SELECT 1 AS id, 'secret' AS number")
    catch_up()
    time.sleep(3)  # for the follower's first page of history
    catch_up()  # the next record is now ten seconds off
    follower = second.connect()
    (moment,) = follower.execute("SELECT now()::text").fetchone()
    db.execute("UPDATE card SET number = 'masked'")
    if "CONTROL" not in os.environ:
        db.execute("SELECT ledgerline.keep_history('0')")
    db.execute("SELECT ledgerline.purge_history('card')")
    db.execute("SELECT ledgerline.keep_history('7 days')")
    catch_up()
    seen = rig.attempt(follower, f"SELECT number FROM card FOR SYSTEM_TIME AS OF '{moment}'")
    rig.verdict(seen == [("secret",)], f"the follower's past gives {seen}")
