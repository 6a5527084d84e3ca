"""The second site has an archive of its own from the start, and that gets a base during the follower's first copy, as it does every six hours. Later the site is
promoted, and `backup` and `verify` succeed. When pruning reaches that base, it deletes the files that had been fetched before it, though they are live.
No moment of the archive can then be restored.

Promise: docs/backup.md: pruning "deletes what no moment of the last `archive_keep_days` needs", and of a restored cluster's archive, "If it had one during the
restore, that shows a gap there".
Cause: `restorable_storages` in crates/protocol/src/state/archiving.rs has a restore's staged ids, but not `Restore::kept`, which a follower's first copy fills.
So a base lacks files of ended transactions that a later base names, against the invariant of crates/archive/src/prune.rs.
Control: with CONTROL=1 no base is made during the first copy.
"""

import os
import subprocess
import tempfile

import rig


def run(cluster, *words):
    if (done := cluster.command(*words)).returncode:
        rig.undecided(done.stderr)


with (
    tempfile.TemporaryDirectory() as folder,
    rig.Cluster("--archive", theirs := f"{folder}/first", hosts=3, segments_per_host=4) as first,
    rig.Cluster("--archive", own := f"{folder}/second", hosts=3, segments_per_host=1, port=13000) as second,
):
    first.connect().execute("CREATE TABLE payment AS SELECT i AS id, md5(i::text) AS note FROM generate_series(1, 300000) i DISTRIBUTED RANDOMLY")
    run(first, "backup")
    rig.kill_at("restore", "restore", "--dir", second.dir, "--from", theirs, "--follow")
    if second.status().get("following"):
        rig.undecided("the first copy had ended")
    run(second, "backup", *[] if "CONTROL" in os.environ else ["--full"])
    (during,) = second.connect().execute("SELECT now()::text").fetchone()
    run(second, "restore", "--from", theirs, "--follow")
    run(second, "promote")
    run(second, "backup")
    subprocess.run([rig.BINARY, "archive", "verify", "--from", own], check=True)

    run(second, "archive prune", "--before", during)
    first.command("down")
    with rig.Cluster(hosts=3, segments_per_host=1) as third:
        restored = third.command("restore", "--from", own)
        rows = rig.attempt(third.connect(), "SELECT count(*) FROM payment")
    rig.verdict(rows != [(300000,)], restored.stderr or f"the latest moment has {rows}")
