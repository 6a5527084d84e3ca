"""A database is renamed and made anew, and one of its tables is restored into the new one. The command succeeds, but the table's default and policy
refer to the sequence and the table of the renamed database, so that INSERT and SELECT fail.

Promise: docs/backup.md: "What it uses must exist", and is matched as for UNDROP.
Cause: `lives_on` in crates/model/src/catalog/table_copy.rs follows an id from the cluster's own archive into any database.
Control: with CONTROL=1 the old database is dropped.
"""

import os
import tempfile

import rig

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--archive", folder, hosts=3, segments_per_host=1) as cluster:
    admin = cluster.connect()
    admin.execute("CREATE ROLE clerk")

    def make_database():
        admin.execute("CREATE DATABASE books")
        db = cluster.connect(dbname="books")
        db.execute("CREATE SEQUENCE ids; CREATE TABLE allowed AS SELECT 1 AS id; GRANT SELECT ON allowed TO clerk")
        return db

    with make_database() as db:
        db.execute("CREATE TABLE t (id int DEFAULT nextval('ids')); GRANT SELECT ON t TO clerk; ALTER TABLE t ENABLE ROW LEVEL SECURITY")
        db.execute("CREATE POLICY few ON t USING (id IN (SELECT id FROM allowed))")
    (moment,) = admin.execute("SELECT now()::text").fetchone()
    cluster.command("backup")
    admin.execute("DROP DATABASE books" if "CONTROL" in os.environ else "ALTER DATABASE books RENAME TO old_books")
    db = make_database()
    done = cluster.command("restore", "--from", folder, "--at", moment, "--database", "books", "--table", "t")
    if done.returncode:
        rig.undecided(done.stderr)
    seen = [rig.attempt(db, sql) for sql in ("INSERT INTO t DEFAULT VALUES", "SET ROLE clerk", "TABLE t")]
    rig.verdict(seen != ["INSERT 0 1", "SET", [(1,)]], f"the restored table gave {seen}")
