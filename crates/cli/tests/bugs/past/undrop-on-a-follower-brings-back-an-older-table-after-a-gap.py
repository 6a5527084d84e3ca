"""A table is rebuilt each night, and is then dropped by mistake during a gap in the archive. On the promoted follower UNDROP succeeds, but gives the table of the
night before, with its old rows and a grant that was not given again.

Promise: docs/undo.md: UNDROP gives "The last of your tables that was dropped under that name". docs/second-site.md: "A table that was dropped during a gap in the
archive cannot be undropped".
Cause: `extend_timeline` in crates/protocol/src/state/timeline.rs keeps a follower's list of drops when its catalog is replaced, but adds none for what the new
catalog lacks. So an earlier drop passes for the last.
Control: with CONTROL=1 the archive has no gap.
"""

import os
import tempfile
import time

import rig


def run(cluster, *words):
    if (done := cluster.command(*words)).returncode:
        rig.undecided(done.stderr)


with (
    tempfile.TemporaryDirectory() as folder,
    rig.Cluster("--archive", archive := f"{folder}/archive", hosts=3, segments_per_host=1) as first,
    rig.Cluster(hosts=3, segments_per_host=1, port=13000) as second,
):

    def catch_up():
        run(first, "backup")
        run(second, "restore", "--from", archive, "--follow")

    db = first.connect()
    db.execute("CREATE ROLE ann; CREATE TABLE rate AS SELECT 'monday' AS day; GRANT SELECT ON rate TO ann")
    catch_up()
    time.sleep(3)  # for the follower's first page of history
    db.execute("DROP TABLE rate; CREATE TABLE rate AS SELECT 'tuesday' AS day")
    catch_up()
    if "CONTROL" not in os.environ:
        run(first, "archive stop")
    db.execute("DROP TABLE rate")
    run(first, "archive set", "--to", archive)
    catch_up()
    run(second, "promote")

    db = second.connect()
    outcome = rig.attempt(db, "UNDROP TABLE rate")
    rows = rig.attempt(db, "SELECT day, has_table_privilege('ann', 'rate', 'SELECT') FROM rate")
    rig.verdict(rows not in ([("tuesday", False)], "42P01"), f"UNDROP gave {outcome}, and the table has {rows}")
