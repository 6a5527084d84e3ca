"""An operator clones a table before an upgrade, as a safety copy. After `raise-version` the nightly job runs once, and the table adopts its FILE_LOG.
Later she puts the copy in the table's place, by DROP and RENAME. The job then creates an empty log, says nothing, and loads every file a second time.

A log of cluster version 5 belongs to no table, which is staged by RESET. The control is cloned once its log has been adopted.
"""

import tempfile
from pathlib import Path

import rig

LOAD = "COPY {0} FROM 'in' (FORMAT csv, FILE_LOG {0}_files)"

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    Path(folder, "in").mkdir()
    Path(folder, "in/monday.csv").write_text("1\n2\n3\n")
    db = cluster.connect()
    for table in ("control", "feed"):
        db.execute(f"CREATE TABLE {table} (id int)")
        db.execute(LOAD.format(table))
        db.execute(f"ALTER TABLE {table}_files RESET (file_log_of)")
    db.execute("CREATE TABLE feed_copy CLONE feed")
    db.execute(LOAD.format("control"))
    db.execute("CREATE TABLE control_copy CLONE control")

    seen = {}
    for table in ("control", "feed"):
        db.execute(LOAD.format(table))
        db.execute(f"DROP TABLE {table}; ALTER TABLE {table}_copy RENAME TO {table}")
        seen[table] = (rig.attempt(db, LOAD.format(table)), rig.attempt(db, f"SELECT count(*) FROM {table}"))
    if seen["control"][1] != [(3,)]:
        rig.undecided(f"a clone from after the adoption gave {seen['control']}")
    rig.verdict(seen["feed"] != ("55000", [(3,)]), f"each job's outcome and its table's rows, of which there were 3: {seen}")
