"""A column that an external table names in FORCE NOT NULL, FORCE NULL or FORCE QUOTE can be neither renamed nor dropped (42P10).

Cause: the options keep the names of columns, and ALTER TABLE left them as they were.
"""

import tempfile
from pathlib import Path

import rig

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    Path(folder, "three.csv").write_text(',"",\n')
    db = cluster.connect()
    db.execute("""CREATE EXTERNAL TABLE incoming (a text, b text, csv text, spare text) LOCATION ('gpfdist://h/three.csv')
            FORMAT 'csv' (FORCE NOT NULL a, spare FORCE NULL b);
        CREATE EXTERNAL TABLE unforced (a text, b text, c text, spare text) LOCATION ('gpfdist://h/three.csv') FORMAT 'csv' (FORCE NOT NULL spare);
        CREATE WRITABLE EXTERNAL TABLE outgoing (a text, b text) LOCATION ('gpfdist://h/out') FORMAT 'csv' (FORCE QUOTE a)""")
    wrong = []
    for sql, expected in [
        ("ALTER TABLE incoming DROP spare", "ALTER TABLE"),
        ("ALTER TABLE incoming RENAME a TO first", "ALTER TABLE"),
        ("ALTER TABLE incoming RENAME b TO second", "ALTER TABLE"),
        ("ALTER TABLE incoming RENAME csv TO a", "ALTER TABLE"),
        ("SELECT first, second, a FROM incoming", [("", None, None)]),
        ("ALTER TABLE unforced DROP spare", "ALTER TABLE"),
        ("TABLE unforced", [(None, "", None)]),
        ("ALTER TABLE outgoing RENAME a TO first", "ALTER TABLE"),
        ("INSERT INTO outgoing VALUES ('x', 'y')", "INSERT 0 1"),
    ]:
        if (got := rig.attempt(db, sql)) != expected:
            wrong.append(f"{sql}: {got}")
    if (written := [path.read_text() for path in Path(folder).glob("out/*")]) != ['"x",y\n']:
        wrong.append(f"the export is {written}")
rig.verdict(wrong, "; ".join(wrong) or "the options follow their columns")
