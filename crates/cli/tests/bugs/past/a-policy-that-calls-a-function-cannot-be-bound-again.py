"""A policy calls a function, which is then given another default for a parameter. `restore --table` and CLONE refuse the table with 42804,
and say to change a type back. So do they, and UNDROP, if a parameter is renamed, or a column that such a policy reads is widened.

Promise: docs/undo.md: policies "go on using the tables and functions that they used".
Control: with CONTROL=1 the default stays as it was.
"""

import os
import tempfile

import rig

MAKE = "CREATE OR REPLACE FUNCTION is_small(id int, most int DEFAULT {}) RETURNS bool STABLE LANGUAGE sql AS 'SELECT id <= most'"

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--archive", folder, hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute(MAKE.format(1))
    db.execute("CREATE TABLE t AS SELECT 1 AS id; CREATE POLICY few ON t USING (is_small(id, 5))")
    (moment,) = db.execute("SELECT now()::text").fetchone()
    cluster.command("backup")
    db.execute(MAKE.format(1 if "CONTROL" in os.environ else 2))
    done = cluster.command("restore", "--from", folder, "--at", moment, "--table", "t", "--as", "restored")
    cloned = rig.attempt(db, f"CREATE TABLE twin CLONE t FOR SYSTEM_TIME AS OF '{moment}'")
    rig.verdict(done.returncode or cloned != "CREATE TABLE", f"CLONE gave {cloned}, and the restore {done.returncode} {done.stderr}")
