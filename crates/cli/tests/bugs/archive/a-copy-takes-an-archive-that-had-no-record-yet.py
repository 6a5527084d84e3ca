"""A cluster's folders are copied before its archive has a record. The original then writes first, but the copy takes the archive from it.

Promise: docs/backup.md: "If a cluster's folders are copied and both run, the first to write keeps the archive".
Cause: crates/coordinator/src/archiving.rs, `open_archive`: a cluster that had announced no record took any idle record for its own.
The original must still be able to leave its archive for another, and to return.
"""

import signal
import subprocess
import tempfile

import rig

rig.need_own_network()
# The copy has the same ports, so it runs in a network of its own.
RUN_THE_COPY = """ip link set lo up; "$0" up --dir "$1" --detach && psql -X -d "$2" -c 'TRUNCATE payment' && ran=0
"$0" archive set --dir "$1" --to "$3"; "$0" backup --dir "$1" --timeout 20; "$0" down --dir "$1"; exit ${ran:-1}"""

with tempfile.TemporaryDirectory() as folder, rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE payment AS SELECT 1 AS id")
    processes = cluster.processes()
    cluster.signal(processes, signal.SIGSTOP)
    try:
        subprocess.run(["cp", "-a", cluster.dir, f"{folder}/copy"], check=True)
    finally:
        cluster.signal(processes, signal.SIGCONT)
    cluster.command("archive set", "--to", f"{folder}/a").check_returncode()
    cluster.command("backup").check_returncode()

    words = ["unshare", "--net", "sh", "-c", RUN_THE_COPY, rig.BINARY, f"{folder}/copy", cluster.dsn, f"{folder}/a"]
    if (copy := subprocess.run(words, capture_output=True, text=True)).returncode:
        rig.undecided(f"the copy did not run: {copy.stderr}")
    db.execute("INSERT INTO payment VALUES (2)")
    for name in "aba":
        cluster.command("archive set", "--to", f"{folder}/{name}").check_returncode()
        if (backup := cluster.command("backup")).returncode:
            rig.verdict(True, f"the original's `backup` gives {backup.stderr}")
    cluster.command("restore", "--from", f"{folder}/a", "--table", "payment", "--as", "restored")
    rows = rig.attempt(db, "SELECT count(*) FROM restored")
    rig.verdict(rows != [(2,)], f"the archive has {rows} of the original's 2 rows")
