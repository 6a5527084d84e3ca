"""UNDROP and CLONE give 42703 if a column that a policy reads has been renamed, and another old column has taken its name. The column is still there.

Promise: docs/undo.md: policies "go on using the tables and functions that they used, even under new names".
Cause: `may_be_renumbered` in crates/model/src/catalog/table_copy.rs takes the two renamings for an ATTACH and a DETACH.
Control: with CONTROL=1 no other column takes the name.
"""

import os

import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE t AS SELECT 1 AS id; CREATE TABLE allowed (id int, new_id bigint)")
    db.execute("CREATE POLICY few ON t USING (id IN (SELECT id FROM allowed))")
    db.execute("DROP TABLE t; ALTER TABLE allowed RENAME id TO old_id")
    if "CONTROL" not in os.environ:
        db.execute("ALTER TABLE allowed RENAME new_id TO id")
    answer = rig.attempt(db, "UNDROP TABLE t")
    rig.verdict(answer != "UNDROP TABLE", f"UNDROP gave {answer}")
