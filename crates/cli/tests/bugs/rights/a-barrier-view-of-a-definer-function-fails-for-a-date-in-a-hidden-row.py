"""A barrier view hides a row that it gets from an external table through a SECURITY DEFINER function. By setting DateStyle, its reader makes a query fail
if that row's date is after the 12th, and so learns that it is.

Promise: docs/security.md: "through a barrier view, a date such as `01/02/2024` fails her query with `42501`".
Cause: `Binder::read_external` in crates/sql/src/external.rs looked for a barrier only among the views of the statement that it binds, which is the function's.
Control: she reads both views under the database's order.
"""

import tempfile
from pathlib import Path

import rig

HIDDEN = {"early": "12/05/1980", "late": "12/25/1980"}
QUERY = "SELECT born::text FROM {}_shown"

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE ROLE clerk LOGIN")
    for name, born in HIDDEN.items():
        Path(folder, name).write_text(f"1,1970-01-02\n2,{born}\n")
        db.execute(f"CREATE EXTERNAL TABLE {name} (id int, born date) LOCATION ('{name}') FORMAT 'csv'")
        db.execute(f"CREATE FUNCTION {name}() RETURNS SETOF {name} LANGUAGE sql STABLE SECURITY DEFINER AS 'SELECT * FROM {name} WHERE id = 1'")
        db.execute(f"CREATE VIEW {name}_shown WITH (security_barrier) AS SELECT * FROM {name}() WHERE id = 1; GRANT SELECT ON {name}_shown TO clerk")
    clerk = cluster.connect(user="clerk")
    if (control := [rig.attempt(clerk, QUERY.format(name)) for name in HIDDEN]) != [[("1970-01-02",)]] * 2:
        rig.undecided(f"the control gave {control}")
    clerk.execute("SET DateStyle = DMY")
    early, late = (rig.attempt(clerk, QUERY.format(name)) for name in HIDDEN)
    rig.verdict(late != early, f"the clerk saw {early} beside a hidden 5th, and {late} beside a hidden 25th")
