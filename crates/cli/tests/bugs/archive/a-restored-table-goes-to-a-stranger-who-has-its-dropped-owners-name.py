"""A table and its owner are dropped, and a newcomer is later given the same name. `restore --table` from the cluster's own archive hands the table to the newcomer,
and does the same with grants. UNDROP gives it to `ledgerline`.

Promise: docs/backup.md: "If the owner is gone, `ledgerline` owns it. The cluster that wrote the archive follows a role through a rename, and any other goes by the names."
Cause: `TableCopy::role` in crates/model/src/catalog/table_copy.rs falls back on the name even where ids mean the same.
Control: with CONTROL=1 the table comes back by UNDROP.
"""

import os
import tempfile

import rig

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--archive", f"{folder}/archive", hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE ROLE jsmith; CREATE TABLE pay AS SELECT 9000 AS salary; ALTER TABLE pay OWNER TO jsmith")
    (before,) = db.execute("SELECT now()::text").fetchone()
    for sql in "DROP TABLE pay", "DROP ROLE jsmith", "CREATE ROLE jsmith LOGIN PASSWORD 'new'":
        db.execute(sql)
    if "CONTROL" in os.environ:
        db.execute("UNDROP TABLE pay")
    elif cluster.command("backup").returncode or cluster.command("restore", "--from", f"{folder}/archive", "--at", before, "--table", "pay").returncode:
        rig.undecided("the table was not restored")
    seen = rig.attempt(cluster.connect(user="jsmith", password="new"), "SELECT salary FROM pay")
    rig.verdict(seen != "42501", f"the newcomer's read gave {seen}")
