"""Under `SET ledgerline.as_of = 'december'`, a report that joins an external table, plain or Iceberg, reads the files that are there now, with no error or notice.
So one moment gives another answer after each night's delivery. `FOR SYSTEM_TIME AS OF 'december'` on the same view refuses it with 42809.
"""

import tempfile
from pathlib import Path

import rig

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    Path(folder, "fees").mkdir()
    Path(folder, "fees/december.csv").write_text("1,10\n")
    db, past = cluster.connect(), cluster.connect()
    db.execute("""
        CREATE TABLE invoice AS SELECT 1 AS id, 100 AS amount;
        CREATE EXTERNAL TABLE fee (id int, amount int) LOCATION ('fees') FORMAT 'csv';
        CREATE VIEW total AS SELECT sum(amount) FROM (TABLE invoice UNION ALL TABLE fee) every""")
    db.execute("SELECT ledgerline.keep_snapshot('december')")
    past.execute("SET ledgerline.as_of = 'december'")
    first = rig.attempt(past, "TABLE total")
    db.execute("INSERT INTO invoice VALUES (2, 200)")
    if (control := rig.attempt(past, "TABLE total")) != first:
        rig.undecided(f"a new row of a stored table changed {first} to {control}")
    Path(folder, "fees/january.csv").write_text("2,20\n")
    second = rig.attempt(past, "TABLE total")
    clause = rig.attempt(db, "SELECT * FROM total FOR SYSTEM_TIME AS OF 'december'")
    rig.verdict([first, second] != ["42809"] * 2, f"as of december the total was {first}, and after a file arrived {second}; the clause gives {clause}")
