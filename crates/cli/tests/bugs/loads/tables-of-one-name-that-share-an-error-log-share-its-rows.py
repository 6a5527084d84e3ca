"""Two tables of one name, in two schemas, log their errors into one table. gp_read_error_log of each also shows the other's rejected rows,
and renaming one takes the other's rows along. Each should have only its own.
Cause: the log's `relname` has no schema, and Binder::read_error_log (crates/sql/src/external.rs) and Renamed::statements
(crates/session/src/session/error_logs.rs) have nothing else to go by.
"""

import tempfile
from pathlib import Path

import rig

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    for schema in "east", "west":
        Path(folder, schema).write_text(f"1\n{schema}\n")
        db.execute(f"CREATE SCHEMA {schema}")
        db.execute(f"CREATE EXTERNAL TABLE {schema}.feed (a int) LOCATION ('{schema}') FORMAT 'csv' LOG ERRORS INTO rejects SEGMENT REJECT LIMIT 10")
        db.execute(f"SELECT * FROM {schema}.feed")
    rejected = rig.attempt(db, "SELECT rawdata FROM gp_read_error_log('east.feed') ORDER BY 1")
    rig.verdict(rejected != [("east",)], f"east.feed has rejected the line `east`, and its log shows {rejected}")
