"""A table is loaded by one role, which so owns its error log, and is renamed by its owner, who has no right on that log.
gp_read_error_log of the renamed table fails with 42P01, and a new table of the old name is shown the old one's rejected rows.
The rows should stay with their table. Cause: a log is tied to its table only by name, and Session::move_rejected_rows
(crates/session/src/session/error_logs.rs) will not change a log that the renaming role may not write to.
"""

import tempfile
from pathlib import Path

import rig

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    Path(folder, "x.csv").write_text("1\nbad\n")
    db = cluster.connect()
    db.execute("CREATE ROLE ann; CREATE SCHEMA ann AUTHORIZATION ann; CREATE TABLE ann.bill (a int); ALTER TABLE ann.bill OWNER TO ann")
    db.execute("COPY ann.bill FROM 'x.csv' LOG ERRORS SEGMENT REJECT LIMIT 10")
    db.execute("SET ROLE ann; ALTER TABLE ann.bill RENAME TO old_bill; CREATE TABLE ann.bill (a int); RESET ROLE")
    old, new = [rig.attempt(db, f"SELECT count(*) FROM gp_read_error_log('ann.{name}')") for name in ("old_bill", "bill")]
    rig.verdict(old != [(1,)] or new not in ([(0,)], "42P01"), f"the renamed table's log has {old} rows of 1, and the new table's {new}")
