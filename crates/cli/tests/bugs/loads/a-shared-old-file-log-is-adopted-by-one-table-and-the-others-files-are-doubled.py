"""Two tables share one FILE_LOG at cluster version 5. One is a staging table, so the job runs `UPDATE log SET storages = ''` whenever it empties
that, as the loading page of 0.4.0 tells it to. After `raise-version`, the staging table's next load does not give 55000, as promised for a shared log.
It adopts the log, with the other table's entries. When the staging table is dropped, the log goes with it, and the other table's job
silently loads every file a second time. Without the UPDATE, the load is refused and nothing is doubled.

The shared log is staged by SQL, with the entries that version 5 wrote.
"""

import tempfile
from pathlib import Path

import rig

LOAD = "COPY {0} FROM '{0}' (FORMAT csv, FILE_LOG {1})"

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    for case in ("control", "vouched"):
        for table in (f"{case}_staging", f"{case}_history"):
            Path(folder, table).mkdir()
            Path(folder, table, f"{table}.csv").write_text("1\n2\n3\n")
            db.execute(f"CREATE TABLE {table} (id int)")
            db.execute(LOAD.format(table, f"{table}_files"))
        db.execute(f"ALTER TABLE {case}_staging_files RESET (file_log_of); ALTER TABLE {case}_staging_files RENAME TO {case}_files")
        [(own,)] = db.execute(f"SELECT split_part(storages, ' in ', 2) FROM {case}_files")
        db.execute(f"INSERT INTO {case}_files SELECT host, filename, relname, bytes, modified_ns, loaded_at, split_part(storages, ' in ', 1) || ' in {own}' FROM {case}_history_files")
        db.execute(f"ALTER TABLE {case}_history_files RESET (file_log_of); DROP TABLE {case}_history_files")
    db.execute("DELETE FROM vouched_staging; UPDATE vouched_files SET storages = ''")

    seen = {}
    for case in ("control", "vouched"):
        jobs = [LOAD.format(f"{case}_staging", f"{case}_files"), f"DROP TABLE {case}_staging", LOAD.format(f"{case}_history", f"{case}_files")]
        seen[case] = [rig.attempt(db, sql) for sql in (*jobs, f"SELECT count(*) FROM {case}_history")]
    if seen["control"][-1] != [(3,)]:
        rig.undecided(f"without the UPDATE: {seen['control']}")
    rig.verdict((seen["vouched"][0], seen["vouched"][-1]) != ("55000", [(3,)]), f"the staging table's load, its DROP, the other's load, and the other's rows, of which there were 3: {seen}")
