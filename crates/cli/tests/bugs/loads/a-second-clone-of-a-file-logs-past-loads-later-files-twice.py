"""A FILE_LOG's past is cloned to be looked at, and the log is then replaced by a CLONE of that. The later files are loaded twice.

Promise: each file is loaded exactly once, or the load gives 55000.
Cause: `create_duplicate` marks only a clone of the past as set back. A clone of that clone loses the mark.
Control: the first clone is renamed instead.
"""

import tempfile
from pathlib import Path

import rig

LOAD = "COPY scan FROM '{}.csv' (FORMAT csv, FILE_LOG scan_files)"


def rows_after(session, replacement):
    session.execute("DROP TABLE IF EXISTS scan, scan_files; CREATE TABLE scan (day int)")
    session.execute(LOAD.format(1))
    [(moment,)] = session.execute("SELECT now()::text")
    session.execute(LOAD.format(2))
    session.execute(f"CREATE TABLE earlier CLONE scan_files FOR SYSTEM_TIME AS OF '{moment}'")
    session.execute(f"DROP TABLE scan_files; {replacement}")
    rig.attempt(session, LOAD.format("*"))
    return [day for (day,) in session.execute("SELECT day FROM scan ORDER BY day")]


with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    for day in 1, 2:
        Path(folder, f"{day}.csv").write_text(f"{day}\n")
    if (control := rows_after(cluster.connect(), "ALTER TABLE earlier RENAME TO scan_files")) != [1, 2]:
        rig.undecided(f"the control gave {control}")
    found = rows_after(cluster.connect(), "CREATE TABLE scan_files CLONE earlier")
    rig.verdict(found != [1, 2], f"the table has the days {found}")
