"""A table is rebuilt as the changelog says: its FILE_LOG is handed to the new table by `SET (file_log_of = ...)`, and the old one is dropped. The rebuild turns out
to be wrong, so the operator brings the old table back by UNDROP, and drops the rebuilt one, which takes the log along. The nightly job then creates an empty
log, says nothing, and loads every file a second time. While the rebuilt table is still there, the same job gives 55000.
"""

import tempfile
from pathlib import Path

import rig

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    Path(folder, "in").mkdir()
    Path(folder, "in/monday.csv").write_text("1\n2\n3\n")
    db = cluster.connect()

    def job():
        return rig.attempt(db, "COPY feed FROM 'in' (FORMAT csv, FILE_LOG feed_files)"), rig.attempt(db, "SELECT count(*) FROM feed")

    db.execute("CREATE TABLE feed (id int)")
    job()
    db.execute("CREATE TABLE rebuilt AS SELECT -id AS id FROM feed")
    db.execute("ALTER TABLE feed_files SET (file_log_of = 'rebuilt')")
    db.execute("DROP TABLE feed; ALTER TABLE rebuilt RENAME TO feed")
    db.execute("ALTER TABLE feed RENAME TO mistake")
    db.execute("UNDROP TABLE feed")
    if (control := job())[1] != [(3,)]:
        rig.undecided(f"while the rebuilt table is there, the job gave {control}")
    db.execute("DROP TABLE mistake")
    outcome, rows = job()
    rig.verdict(rows != [(3,)], f"the job gave {control[0]} before the rebuilt table was dropped, and {outcome} after. The table has {rows} rows, of which there were 3")
