"""A barrier view hides a row of an external table. By setting DateStyle, its reader makes a query fail if that row's date is after the 12th, and so learns that it is.

Promise: docs/row-security.md: the rows that a barrier view leaves out "are hidden as a policy's are", so errors come only of rows that she may see.
Cause: the scan of a text file converts each date that the query uses by the reader's DateStyle, before the view's condition drops the row.
Control: she reads both views under the database's order, and under her own the one whose hidden date is before the 13th.
"""

import tempfile
from pathlib import Path

import rig

HIDDEN = {"early": "12/05/1980", "late": "12/25/1980"}
QUERY = "SELECT born::text FROM {}_shown"
SHOWN = [("1970-01-02",)]

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE ROLE clerk LOGIN")
    for name, born in HIDDEN.items():
        Path(folder, name).write_text(f"1,1970-01-02\n2,{born}\n")
        db.execute(f"CREATE EXTERNAL TABLE {name} (id int, born date) LOCATION ('{name}') FORMAT 'csv'")
        db.execute(f"CREATE VIEW {name}_shown WITH (security_barrier) AS SELECT * FROM {name} WHERE id = 1; GRANT SELECT ON {name}_shown TO clerk")
    clerk = cluster.connect(user="clerk")
    control = [rig.attempt(clerk, QUERY.format(name)) for name in HIDDEN]
    clerk.execute("SET DateStyle = DMY")
    early, late = (rig.attempt(clerk, QUERY.format(name)) for name in HIDDEN)
    if control != [SHOWN] * 2 or early not in (SHOWN, "42501"):
        rig.undecided(f"the controls gave {control} and {early}")
    rig.verdict(late != early, f"the clerk saw {early} beside a hidden 5th, and {late} beside a hidden 25th")
