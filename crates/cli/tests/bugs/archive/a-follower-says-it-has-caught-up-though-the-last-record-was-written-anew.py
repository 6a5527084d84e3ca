"""The archive's last record is damaged, and is deleted as docs/backup.md says. `backup` then confirms later commits, in a new record of the same number.

A follower that had taken the old record never takes the new one. `restore --follow` says that it has caught up. If the site is lost before its next record,
`promote` succeeds without those commits, and calls them lost, though the archive has them.

Promise: docs/second-site.md: `restore --follow` "waits until it has caught up once more", and "`promote` takes what the archive has".
Cause: crates/archive/src/catch_up.rs, `catch_up` compares only the number of the last record. crates/coordinator/src/following.rs, `report_following` then
reports success though its moment is before the archive's end.
Control: with CONTROL=1 the record is not deleted, and the promoted cluster has both rows.
"""

import os
import signal
import tempfile
from pathlib import Path

import rig

SMALL = {"hosts": 3, "segments_per_host": 1}
with tempfile.TemporaryDirectory() as folder, rig.Cluster("--archive", f"{folder}/a", **SMALL) as first, rig.Cluster(port=12000, **SMALL) as second:

    def follow():
        second.command("restore", "--from", f"{folder}/a", "--follow").check_returncode()

    def last_record():
        return max(Path(folder, "a/log").iterdir())

    session = first.connect()
    session.execute("CREATE TABLE payment AS SELECT 1 AS id")
    site = first.processes()
    first.command("backup").check_returncode()
    record = last_record()
    follow()
    if "CONTROL" not in os.environ:
        record.unlink()
    session.execute("INSERT INTO payment VALUES (2)")
    first.command("backup").check_returncode()
    first.signal(site, signal.SIGKILL)
    if "CONTROL" not in os.environ and record.exists() and last_record() != record:
        rig.missed("a further record was written meanwhile")
    follow()
    promoted = second.command("promote")
    promoted.check_returncode()
    rows = rig.attempt(second.connect(), "SELECT id FROM payment ORDER BY id")
    rig.verdict(rows != [(1,), (2,)], f"{promoted.stdout}The table has {rows}")
