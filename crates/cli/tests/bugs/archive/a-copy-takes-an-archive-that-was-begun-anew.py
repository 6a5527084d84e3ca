"""Once a lost archive has been begun anew in the same place, a copy of the cluster's folders can take it from the original, though that wrote first.
The archive then holds the copy's history, and the original's commits are refused as another cluster's.

Promise: "If a cluster's folders are copied and both run, the first to write keeps the archive" (docs/backup.md).
Cause: `ArchiveChange::Announce` (protocol/src/state/archiving.rs) keeps the highest number ever, and the new archive's records are counted from 0.
So `open_archive` takes each for its own, until there are as many as the lost archive had.
Control: if the archive was never lost, the copy is refused.
"""

import os
import signal
import subprocess
import tempfile
import time

import rig

rig.need_own_network()
# The copy has the same ports, so it runs in a network of its own.
RUN_THE_COPY = """ip link set lo up; "$0" up --dir "$1" --detach && psql -X -d "$2" -c 'TRUNCATE payment' && ran=0
"$0" backup --dir "$1" --timeout 20; "$0" down --dir "$1"; exit ${ran:-1}"""


def trial(was_lost):
    with tempfile.TemporaryDirectory() as folder, rig.Cluster("--archive", f"{folder}/a", hosts=3, segments_per_host=1) as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE payment AS SELECT 1 AS id")
        for _ in range(10):
            cluster.command("backup").check_returncode()
        if was_lost:
            os.rename(f"{folder}/a", f"{folder}/lost")
            cluster.command("archive set", "--to", f"{folder}/a").check_returncode()
        cluster.command("backup").check_returncode()
        time.sleep(2)
        processes = cluster.processes()
        cluster.signal(processes, signal.SIGSTOP)
        try:
            subprocess.run(["cp", "-a", cluster.dir, f"{folder}/copy"], check=True)
        finally:
            cluster.signal(processes, signal.SIGCONT)
        cluster.command("backup").check_returncode()

        copy = subprocess.run(["unshare", "--net", "sh", "-c", RUN_THE_COPY, rig.BINARY, f"{folder}/copy", cluster.dsn], capture_output=True, text=True)
        if copy.returncode:
            rig.undecided(f"the copy did not run: {copy.stderr}")
        db.execute("INSERT INTO payment VALUES (3)")
        backup = cluster.command("backup")
        cluster.command("restore", "--from", f"{folder}/a", "--table", "payment", "--as", "restored")
        return rig.attempt(db, "SELECT count(*) FROM restored"), backup.stderr.replace(folder, "").split("\n")[0]


if (control := trial(was_lost=False)) != ([(2,)], ""):
    rig.undecided(f"the control gives {control}")
rows, error = trial(was_lost=True)
rig.verdict(rows != [(2,)], f"the archive has {rows} of the original's 2 rows, and its `backup` gives {error or 'no error'}")
