"""A table's policy reads the table's own file log. The table is dropped, and the log with it. UNDROP should bring back both, and refuses.

Cause: `undrop_table` in crates/sql/src/define/clone.rs makes the table with its policies before its logs, so the policy names what is not there yet.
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
    rig.verdict(outcome != "UNDROP TABLE", f"UNDROP gave {outcome}")
