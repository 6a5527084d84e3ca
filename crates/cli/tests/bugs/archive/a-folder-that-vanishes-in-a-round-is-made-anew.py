"""The archive's folder goes away, as when it is unmounted, while a round waits for one segment. The leader then makes the folder anew and writes the record there.
`backup` succeeds, but the archive lacks the commits.

Promise: docs/backup.md: `backup` "returns when all that is committed is in the archive", and "A folder that has vanished is not made anew".
Cause: a writer looked for the archive's marker only at the start of its part of a round, and the store makes whatever folders a write needs.
"""

import subprocess
import tempfile
from pathlib import Path

import rig

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--archive", f"{folder}/a", hosts=3, segments_per_host=1) as cluster:
    archive = Path(folder, "a")
    cluster.command("backup").check_returncode()
    db = cluster.connect()
    db.execute("CREATE TABLE payment (id int, day int, note text) PARTITION BY RANGE (day) (START (0) END (30) EVERY (1))")
    db.execute("INSERT INTO payment SELECT id, id % 30, md5(id::text) FROM generate_series(1, 600000) id")
    sent = len(list(archive.glob("files/*/*")))
    with subprocess.Popen([rig.BINARY, "backup", "--dir", cluster.dir], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as backup:
        rig.processes.wait_for(lambda: len(list(archive.glob("files/*/*"))) > sent or backup.poll() is not None, 120, every=0.001)
        away = archive.rename(f"{folder}/away")
    if archive.exists():
        rig.verdict(True, f"`backup` ended with {backup.returncode}, and the folder was made anew with {sorted(path.name for path in archive.iterdir())}")
    away.rename(archive)
    if not rig.processes.wait_for(lambda: cluster.command("backup").returncode == 0, 120, every=1):
        rig.verdict(True, "the archive did not go on")
    restore = cluster.command("restore", "--from", archive, "--table", "payment", "--as", "restored")
    rows = rig.attempt(db, "SELECT count(*) FROM restored")
    rig.verdict(rows != [(600000,)], f"the archive has {rows} rows {restore.stderr}")
