"""A policy calls a PL/pgSQL function for each row, which looks the row up in an external table. Under `ledgerline.as_of` the policy's table must still be read.

Promise: docs/row-security.md: in the past, policies and their subqueries and functions read the present. So the external table is not read in the past.
Control: the same function over an ordinary table.
"""

import tempfile
from pathlib import Path

import rig

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    Path(folder, "allowed.csv").write_text("1\n")
    db = cluster.connect()
    db.execute("CREATE EXTERNAL TABLE outside (id int) LOCATION ('allowed.csv') FORMAT 'csv'; CREATE TABLE inside AS TABLE outside")
    db.execute("CREATE ROLE ann; GRANT SELECT ON outside, inside TO ann")
    for name in "inside", "outside":
        db.execute(f"CREATE FUNCTION in_{name}(n int) RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM {name} WHERE id = n); END'")
        db.execute(f"CREATE TABLE by_{name} (id int); INSERT INTO by_{name} VALUES (1), (2); GRANT SELECT ON by_{name} TO ann")
        db.execute(f"ALTER TABLE by_{name} ENABLE ROW LEVEL SECURITY; CREATE POLICY allowed ON by_{name} USING (in_{name}(id) > 0)")
    db.execute("SELECT ledgerline.keep_snapshot('then')")
    db.execute("SET ROLE ann")
    db.execute("SET ledgerline.as_of = 'then'")
    if (control := rig.attempt(db, "TABLE by_inside")) != [(1,)]:
        rig.undecided(f"with an ordinary table it gave {control}")
    seen = rig.attempt(db, "TABLE by_outside")
    rig.verdict(seen != [(1,)], f"the table gave {seen}")
