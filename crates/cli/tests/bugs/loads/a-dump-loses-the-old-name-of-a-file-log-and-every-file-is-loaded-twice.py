"""A table is brought back as the documents say, by CLONE under another name and a rename. Its nightly job goes on with the same
`FILE_LOG feed_files`, since the copied log, `fixed_files`, remembers that name. After `pg_dump` and a load into another cluster, the same job
creates an empty `feed_files`, says nothing, and loads every file a second time. A log that was never renamed gives 55000, as promised.
"""

import tempfile
from pathlib import Path

import _dump
import rig

LOAD = "COPY {0} FROM 'in' (FORMAT csv, FILE_LOG {0}_files)"

with (
    tempfile.TemporaryDirectory() as folder,
    rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as old,
    rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1, port=13000) as new,
):
    Path(folder, "in").mkdir()
    Path(folder, "in/monday.csv").write_text("1\n2\n3\n")
    db = old.connect()
    for table in ("control", "feed"):
        db.execute(f"CREATE TABLE {table} (id int)")
        db.execute(LOAD.format(table))
    (moment,) = db.execute("SELECT clock_timestamp()::text").fetchone()
    db.execute("TRUNCATE feed")
    db.execute(f"CREATE TABLE fixed CLONE feed FOR SYSTEM_TIME AS OF '{moment}'; DROP TABLE feed; ALTER TABLE fixed RENAME TO feed")
    if (outcome := rig.attempt(db, LOAD.format("feed"))) != "COPY 0":
        rig.undecided(f"before the dump, the job gave {outcome}")

    dump = _dump.program("pg_dump", old.dsn, check=True).stdout
    _dump.program("psql", "-X", "-q", "-v", "ON_ERROR_STOP=1", new.dsn, input=dump, check=True)
    db = new.connect()
    seen = {table: (rig.attempt(db, LOAD.format(table)), rig.attempt(db, f"SELECT count(*) FROM {table}")) for table in ("control", "feed")}
    if seen["control"][1] != [(3,)]:
        rig.undecided(f"a table that was never cloned gave {seen['control']}")
    rig.verdict(seen["feed"][1] != [(3,)], f"after the dump, each job's outcome and its table's rows, of which there were 3: {seen}")
