"""A FILE_LOG is emptied by mistake, and replaced by its CLONE of an earlier moment. The next load stores the files that were loaded
after that moment a second time, without a word. After `restore --table` of the log to that moment, it would give 55000.

Promise: each file is loaded exactly once, or the load gives 55000. Whatever comes back by CLONE means what it meant, or is refused.
Cause: `TableContents::lone_restore_of` knows only the moments of `restore`, and a clone of the past records none.
Control: a clone of a moment after the last load.
"""

import tempfile
from pathlib import Path

import rig

LOAD = "COPY scan FROM '{}.csv' (FORMAT csv, FILE_LOG scan_files)"


def rows_after_cloning(session, loads_before_moment):
    session.execute("DROP TABLE IF EXISTS scan, scan_files; CREATE TABLE scan (day int)")
    moments = {}
    for day in 1, 2:
        session.execute(LOAD.format(day))
        [(moments[day],)] = session.execute("SELECT now()::text")
    session.execute("DELETE FROM scan_files")
    session.execute(f"CREATE TABLE earlier CLONE scan_files FOR SYSTEM_TIME AS OF '{moments[loads_before_moment]}'")
    session.execute("DROP TABLE scan_files; ALTER TABLE earlier RENAME TO scan_files")
    rig.attempt(session, LOAD.format("*"))
    return [day for (day,) in session.execute("SELECT day FROM scan ORDER BY day")]


with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    for day in 1, 2:
        Path(folder, f"{day}.csv").write_text(f"{day}\n")
    if (control := rows_after_cloning(cluster.connect(), 2)) != [1, 2]:
        rig.undecided(f"the control gave {control}")
    found = rows_after_cloning(cluster.connect(), 1)
    if found != [1, 2]:
        rig.verdict(True, f"the table has the days {found}")

    # Loads go on once the user has done as the error's hint says.
    session = cluster.connect()
    Path(folder, "2.csv").unlink()
    session.execute("UPDATE scan_files SET storages = ''")
    for day in 3, 4:
        Path(folder, f"{day}.csv").write_text(f"{day}\n")
        rig.attempt(session, LOAD.format("*"))
    found = [day for (day,) in session.execute("SELECT day FROM scan ORDER BY day")]
    rig.verdict(found != [1, 2, 3, 4], f"in the end the table has the days {found}")
