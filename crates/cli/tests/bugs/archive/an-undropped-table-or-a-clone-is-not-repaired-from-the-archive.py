"""A block goes bad on both copies, in a table and in the history of a dropped one. The first is then cloned, twice over, and the second undropped.

The archive has the files sound under their earlier ids, so all must be read and repaired from there, and reach the archive sound.
"""

from contextlib import suppress
from pathlib import Path

import rig
from _lost_segments import ALL_ENTRIES, ENTRIES, PATIENCE, archived_cluster, homes_of, run, sound_entries, spoil, until

TABLES = ("entry", "twin", "triplet", "dropped")

with archived_cluster() as cluster:
    for table in ("entry", "dropped"):
        run(cluster, f"CREATE TABLE {table} AS {ENTRIES}", f"VACUUM {table}")
    run(cluster, "DROP TABLE dropped")
    cluster.command("backup").check_returncode()
    for copy in homes_of(cluster, 2):
        until("the dropped table was history", lambda folder=Path(copy["dir"], "history"): any(folder.rglob("*-*-*-*")))
        for path in Path(copy["dir"]).rglob("*-*-*-*"):
            with suppress(FileNotFoundError):
                spoil(path)
    run(cluster, "CREATE TABLE twin CLONE entry", "CREATE TABLE triplet CLONE twin", "UNDROP TABLE dropped")
    if (rows := sound_entries(cluster, "dropped")) != ALL_ENTRIES:
        rig.verdict(True, f"the first read of the undropped table gives {rows}")
    rig.processes.wait_for(lambda: cluster.command("backup").returncode == 0, PATIENCE, every=1)
    rows = [sound_entries(cluster, table) for table in TABLES]
    done = cluster.command("backup")
    rig.verdict(rows != [ALL_ENTRIES] * len(TABLES) or done.returncode, f"{TABLES} give {rows}, and backup says {done.stdout}{done.stderr}")
