"""A cluster from before release 0.5 has the locale C in its first database, and a new one has C.utf8. Loading the old one's `pg_dumpall`
could not change that, so a table whose check takes 'Ä' for lower case came back empty.
"""

import subprocess
import tempfile

import rig

BIN = "/usr/lib/postgresql/15/bin"

with rig.Cluster(hosts=3, segments_per_host=1) as old, rig.Cluster(hosts=3, segments_per_host=1, port=13000) as new:
    db = old.connect()
    db.execute("CREATE SCHEMA first")
    (before,) = db.execute("SELECT now()::text").fetchone()
    db.execute("CREATE DATABASE ledgerline LOCALE 'C'")
    db.execute("CREATE TABLE town (name text CHECK (name = lower(name))); INSERT INTO town VALUES ('Ä')")
    when_filled = rig.attempt(db, "CREATE DATABASE ledgerline LOCALE 'C.utf8'")
    db.execute(f"SET ledgerline.as_of = '{before}'")
    earlier = rig.attempt(db, "SELECT lower('Ä')")
    with tempfile.NamedTemporaryFile() as dump:
        subprocess.run([f"{BIN}/pg_dumpall", "-d", old.dsn, "-f", dump.name], check=True)
        subprocess.run([f"{BIN}/psql", "-Xq", "-d", new.dsn, "-f", dump.name], check=True, capture_output=True)
    outcomes = [when_filled, earlier, rig.attempt(new.connect(), "TABLE town")]
    rig.verdict(outcomes != ["42P04", [("ä",)], [("Ä",)]], f"another locale once it has a table, its past, and the loaded table gave {outcomes}")
