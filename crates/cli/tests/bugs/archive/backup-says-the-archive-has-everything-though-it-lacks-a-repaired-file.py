"""A file is archived damaged, since no copy has it sound. `backup` must fail and name its table. Once the file is repaired, a plain `backup` must send it."""

import rig
from _lost_segments import ALL_ENTRIES, archive_with_damage, archived_cluster, restored, until

with archived_cluster() as cluster:
    put_back = archive_with_damage(cluster, 2)
    done = cluster.command("backup")
    if not done.returncode or "public.entry" not in done.stderr:
        rig.verdict(True, f"with the file damaged, backup says {done.stdout}{done.stderr}")
    put_back()
    until("the file was repaired", lambda: cluster.command("backup").returncode == 0)
    rows = restored(cluster, "SELECT count(*) FROM entry WHERE memo = md5(id::text)")
    rig.verdict(rows != ALL_ENTRIES, f"after the repair and a backup, the restored table gives {rows}")
