"""An external table has a file under `day=2/day=1`, as a move into an existing folder leaves it. Its row shows with day 1, but
`WHERE day = 1` leaves it out, without an error.

Promise: rows are the same whichever rules are disabled, and a folder is passed over only if a WHERE would drop all its rows.
Cause: `FolderFilter::ends_that_lack` looks for nested folders only among the kept files and those at the ends. The innermost folder
gives the value, and no reader refuses an outer one that contradicts it.
Control: the query without a WHERE. Refusing that one, as for a file that contradicts its folder, would do.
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
    whole, some = (rig.attempt(session, f"SELECT * FROM scan {where} ORDER BY id") for where in ("", "WHERE day = 1"))
    rig.verdict("55000" not in (whole, some) and some != [row for row in whole if row[1] == 1], f"the table has {whole}, and day 1 has {some}")
