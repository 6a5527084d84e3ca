"""A table is dropped by mistake, and its FILE_LOG goes with it. The nightly job makes the table anew with IF NOT EXISTS, and its load fails on a bad file,
which leaves an empty log that belongs to no table. The operator renames the empty table away and runs UNDROP. The real log comes back as `feed_files1`,
and remembers its name. If the job names the log with its schema, it now adopts the empty one, says nothing, and loads every file a second time.
If it names the log without its schema, it finds the real one.
"""

import tempfile
from pathlib import Path

import rig


def rows_after_undrop(table, log):
    files = Path(folder, table)
    files.mkdir()
    (files / "monday.csv").write_text("1\n2\n3\n")

    def job():
        db.execute(f"CREATE TABLE IF NOT EXISTS {table} (id int)")
        return rig.attempt(db, f"COPY {table} FROM '{table}' (FORMAT csv, FILE_LOG '{log}')")

    job()
    db.execute(f"DROP TABLE {table}")
    (files / "tuesday.csv").write_text("four\n")
    if job() != "22P02":
        rig.undecided("the bad file did not fail the load")
    (files / "tuesday.csv").write_text("4\n")
    db.execute(f"ALTER TABLE {table} RENAME TO {table}_empty")
    db.execute(f"UNDROP TABLE {table}")
    return job(), [id for (id,) in db.execute(f"SELECT id FROM {table} ORDER BY 1")]


with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    if (control := rows_after_undrop("control", "control_files")) != ("COPY 1", [1, 2, 3, 4]):
        rig.undecided(f"without the schema: {control}")
    outcome, ids = rows_after_undrop("feed", "public.feed_files")
    rig.verdict(len(ids) != len(set(ids)), f"the job gave {outcome}, and the table has {ids}")
