"""A follower gets a file damaged, since the first site had it so when it was archived. Once the archive has it sound, the follower must repair its own.

The follower has fewer segments, so the archive has the file under another segment's number.
"""

import rig
from _lost_segments import ALL_ENTRIES, PATIENCE, archive_with_damage, archived_cluster, sound_entries, until

with archived_cluster(segments_per_host=2) as first, rig.Cluster(hosts=3, segments_per_host=1, port=13000) as second:
    put_back = archive_with_damage(first, 4)
    second.command("restore", "--from", first.archive, "--follow").check_returncode()
    if (rows := sound_entries(second, "entry")) != "XX001":
        rig.undecided(f"the follower did not get the damage: {rows}")
    put_back()
    until("the archive had the file sound", lambda: first.command("backup").returncode == 0)
    is_whole = rig.processes.wait_for(lambda: not second.status().get("damaged_tables") and second.status()["healthy"], PATIENCE, every=1)
    rows = sound_entries(second, "entry")
    rig.verdict(not is_whole or rows != ALL_ENTRIES, f"the follower gives {rows}, and is repaired: {is_whole}")
