"""An external table has a file under `day=2/day=1`, as a move into an existing folder leaves it. Its row shows with day 1, but
`WHERE day = 1` leaves it out, without an error.

Promise: docs/loading.md: the outermost folder gives the value, and an inner one that disagrees is an error when it is read.
Cause: the innermost folder gave the value, while pruning judged the outer one.
"""

import tempfile
from pathlib import Path

import rig

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    for number, name in enumerate(["day=1", "day=2/day=1", "day=3"]):
        (place := Path(folder, "scans", name)).mkdir(parents=True)
        (place / "part.csv").write_text(f"{number}\n")
    session = cluster.connect()
    session.execute("CREATE EXTERNAL TABLE scan (id int, day int) LOCATION ('scans') FORMAT 'csv'")
    seen = [rig.attempt(session, f"SELECT * FROM scan {where} ORDER BY id") for where in ("", "WHERE day = 2", "WHERE day = 1")]
    rig.verdict(seen != ["55000", "55000", [(0, 1)]], f"the table, day 2 and day 1 gave {seen}")
