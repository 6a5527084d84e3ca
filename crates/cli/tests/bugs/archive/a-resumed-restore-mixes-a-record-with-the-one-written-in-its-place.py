"""A restore is interrupted, and its cluster restarts. Meanwhile the archive's last record is lost, and is written anew with a later snapshot. Run again, the restore
reports the moment at which it began, but fetches the rest from the new record. So it succeeds with rows that the first cluster never had together.

Promise: docs/backup.md: "The result is one snapshot", "If it is interrupted, run the same command again", and of a damaged last record, "delete that record, and the
archive goes on after a gap".
Cause: `Archive::replay` in crates/archive/src/snapshot.rs does not check that the records still lead to `source.commit`. Only a follower's `catch_up` does.
Control: with CONTROL=1 the record is not deleted.
"""

import os
import tempfile
from pathlib import Path

import rig

TOTAL = "SELECT count(*), sum(amount) FROM payment"

with (
    tempfile.TemporaryDirectory() as folder,
    rig.Cluster("--archive", archive := f"{folder}/archive", hosts=3, segments_per_host=3) as first,
    rig.Cluster(hosts=3, segments_per_host=1, port=13000) as second,
):
    db = first.connect()
    db.execute("CREATE TABLE payment AS SELECT i AS id, 1 AS amount FROM generate_series(1, 90000) i DISTRIBUTED BY (id)")
    snapshots = [rig.attempt(db, TOTAL)]
    if first.command("backup", "--full").returncode or first.command("archive stop").returncode:
        rig.undecided("there is no backup")
    rig.kill_at("restore", "restore", "--dir", second.dir, "--from", archive)
    if second.status()["takes_writes"]:
        rig.undecided("the restore had ended")
    second.command("down")

    if "CONTROL" not in os.environ:
        max(Path(archive, "log").iterdir()).unlink()
    db.execute("UPDATE payment SET amount = 2")
    snapshots.append(rig.attempt(db, TOTAL))
    if first.command("archive set", "--to", archive).returncode or first.command("backup").returncode:
        rig.undecided("the archive did not go on")

    second.up()
    resumed = second.command("restore", "--from", archive)
    total = rig.attempt(second.connect(), TOTAL)
    rig.verdict(not resumed.returncode and total not in snapshots, resumed.stderr or f"the restore gave {total}, and the first cluster had {snapshots}")
