"""Two segments are destroyed. The archive has the last commit of one, and lacks that of the other.

The first cannot be rebuilt, since the archive can go no further, so a rollback must be offered. Instead it was refused for ever, because
that segment was "being rebuilt from the archive".
"""

import shutil
import signal
import tempfile

import rig

with tempfile.TemporaryDirectory() as archive, rig.Cluster("--archive", archive, hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE parcel AS SELECT generate_series(1, 100) AS id DISTRIBUTED BY (id)")
    [(key,)] = db.execute("SELECT min(id) FROM parcel WHERE gp_segment_id = 2").fetchall()
    copies = cluster.processes(segment=1) + cluster.processes(segment=2)
    cluster.command("backup").check_returncode()
    db.execute(f"INSERT INTO parcel VALUES ({key})")
    cluster.signal(copies, signal.SIGSTOP)
    for copy in copies:
        shutil.rmtree(copy["dir"])
    cluster.signal(copies)
    if cluster.status()["archive"]["commits_behind"] == 0:
        rig.missed("the last commit was archived")
    if not rig.processes.wait_for(lambda: "--accept-loss" in cluster.command("rollback").stderr, 60, every=0.5):
        rig.verdict(True, f"no rollback is offered: {cluster.command('rollback').stderr}")
    done = cluster.command("rollback", "--accept-loss")
    rows = rig.attempt(cluster.connect(), "SELECT count(*) FROM parcel")
    rig.verdict(rows != [(100,)], f"the rollback gave {done.returncode} {done.stderr}, and the table {rows}")
