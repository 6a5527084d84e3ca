"""A view leaves out an external table's dates of birth. By setting DateStyle, its reader learns who was born after the 12th.

Promise: docs/security.md: a view shows its reader only what it selects.
Cause: every column was read by the reader's DateStyle, and a row that failed was left out, or failed the query.
Control: dates that read alike in both orders can be read under either, and the database's own order is never refused.
"""

import tempfile
from pathlib import Path

import rig

LIMIT = "SEGMENT REJECT LIMIT 10"
TABLES = {"lenient": ("12/25/1980", LIMIT), "exact": ("12/25/1980", ""), "iso": ("1980-12-25", LIMIT), "european": ("25/12/1980", LIMIT)}
BOTH = [(1,), (2,)]

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE ROLE clerk LOGIN")
    for name, (born, limit) in TABLES.items():
        Path(folder, name).write_text(f"1,2 Jan 1970\n2,{born}\n")
        db.execute(f"CREATE EXTERNAL TABLE {name} (id int, born date) LOCATION ('{name}') FORMAT 'csv' {limit}")
        db.execute(f"CREATE VIEW {name}_ids AS SELECT id FROM {name} ORDER BY id; GRANT SELECT ON {name}_ids TO clerk")
    db.execute("CREATE FUNCTION ids() RETURNS SETOF int SECURITY DEFINER SET DateStyle = DMY LANGUAGE sql AS 'SELECT id FROM european ORDER BY id'")
    clerk = cluster.connect(user="clerk")
    clerk.execute("SET DateStyle = DMY")
    seen = [rig.attempt(clerk, sql) for sql in ("TABLE lenient_ids", "TABLE exact_ids", "TABLE iso_ids", "SELECT * FROM ids()")]
    db.execute("ALTER DATABASE ledgerline SET DateStyle = european")
    seen.append(rig.attempt(clerk, "TABLE european_ids"))
    rig.verdict(seen[0] not in ("42501", BOTH) or seen[1:] != [BOTH] * 4, f"the clerk saw {seen}")
