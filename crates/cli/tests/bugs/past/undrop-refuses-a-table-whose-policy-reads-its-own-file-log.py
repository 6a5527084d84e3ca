"""A table's policy reads the table's own file log. The table is dropped, and the log with it. UNDROP should bring back both, and refuses.

Control: the table comes back if it has no such policy.
"""

import tempfile
from pathlib import Path

import rig

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    Path(folder, "a.csv").write_text("1,a.csv\n")
    db = cluster.connect()
    db.execute("CREATE TABLE line (id int, file text)")
    db.execute("COPY line FROM 'a.csv' (FORMAT csv, FILE_LOG loaded)")
    db.execute("DROP TABLE line")
    if rig.attempt(db, "UNDROP TABLE line") != "UNDROP TABLE":
        rig.undecided("even without a policy the table does not come back")
    db.execute("CREATE POLICY logged ON line USING (file IN (SELECT filename FROM loaded))")
    db.execute("DROP TABLE line")
    outcome = rig.attempt(db, "UNDROP TABLE line")
    if outcome != "UNDROP TABLE":
        rig.verdict(True, f"UNDROP gave {outcome}")

    # The policy must read the table's own log, and not a table that has taken its name.
    db.execute("CREATE ROLE ann; GRANT SELECT ON line, loaded TO ann; INSERT INTO line VALUES (2, 'b.csv'); ALTER TABLE line ENABLE ROW LEVEL SECURITY")
    db.execute("DROP TABLE line; CREATE TABLE loaded AS SELECT 'b.csv' AS filename; GRANT SELECT ON loaded TO ann")
    db.execute("UNDROP TABLE line")
    seen = [rig.attempt(db, sql) for sql in ("COPY line FROM 'a.csv' (FORMAT csv, FILE_LOG loaded)", "SET ROLE ann", "SELECT id FROM line")]
    rig.verdict(seen != ["COPY 0", "SET", [(1,)]], f"beside a namesake of the log, the job and a reader got {seen}")
