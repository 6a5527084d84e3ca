"""Both copies of a segment are destroyed. The archive has all of its commits, and one bad block.

A rollback would bring back the same block, so none is offered. The other tables come back, and the damaged one is repaired once the archive's object is.
"""

import rig
from _lost_segments import ALL_ENTRIES, ENTRIES, PATIENCE, archived_cluster, expect_back, replace_folders, run, sound_entries, spoil

with archived_cluster() as cluster:
    run(cluster, f"CREATE TABLE entry AS {ENTRIES}", "CREATE TABLE payment AS SELECT generate_series(1, 100) AS id DISTRIBUTED BY (id)", "VACUUM")
    cluster.command("backup").check_returncode()
    sound = {path: path.read_bytes() for path in (cluster.archive / "files/1").iterdir() if path.stat().st_size > 100_000}
    for path in sound:
        spoil(path)
    replace_folders(cluster, 1)
    expect_back(cluster, "SELECT count(*) FROM payment WHERE random() < 2", [(100,)])
    if (rows := sound_entries(cluster, "entry")) != "XX001":
        rig.verdict(True, f"the damaged table gives {rows}")
    for path, content in sound.items():
        path.write_bytes(content)
    is_whole = rig.processes.wait_for(lambda: sound_entries(cluster, "entry") == ALL_ENTRIES, PATIENCE, every=1)
    rig.verdict(not is_whole, f"with the object put back, the table gives {sound_entries(cluster, 'entry')}")
