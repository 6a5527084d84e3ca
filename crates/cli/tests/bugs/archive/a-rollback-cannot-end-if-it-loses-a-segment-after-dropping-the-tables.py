"""A rollback has dropped the tables and filled the lost segment, and is interrupted. Both old disks are then put back in place of the new ones.

Run again, it must end with the archive's rows.
"""

import rig
from _lost_segments import ALL_ENTRIES, ENTRIES, archive_held, archived_cluster, run, sound_entries, take_disks_away, until

with archived_cluster() as cluster:
    run(cluster, f"CREATE TABLE entry AS {ENTRIES}")
    with archive_held(cluster):
        run(cluster, "DELETE FROM entry WHERE id > 100")
        put_disks_back = take_disks_away(cluster, 1)
    until("a rollback was offered", lambda: "--accept-loss" in cluster.command("rollback").stderr)
    rig.kill_at("restore", "rollback", "--accept-loss", "--dir", cluster.dir)
    put_disks_back()
    until("the leader had seen the loss", lambda: not cluster.status()["healthy"])
    has_ended = rig.processes.wait_for(lambda: cluster.command("rollback", "--accept-loss").returncode == 0, 180, every=1)
    rows = sound_entries(cluster, "entry")
    rig.verdict(not has_ended or rows != ALL_ENTRIES, f"the rollback has ended: {has_ended}; the table gives {rows}")
