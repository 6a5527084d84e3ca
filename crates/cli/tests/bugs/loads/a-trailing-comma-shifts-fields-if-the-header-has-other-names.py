"""Under a folder such as day=1, a CSV file whose lines end in a comma has a field stored in the folder's column, and NULL in its own,
if the header calls some column by another name than the table does.

Promise: docs/loading.md: "A column that a file lacks may be in the name of a folder above it".
Cause: `check_no_field_displaces_folder` in crates/copy/src/header.rs applies only if the header names every other column.
Control: the file without those commas loads rightly.
"""

import tempfile
from pathlib import Path

import rig

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder) as cluster:
    session = cluster.connect()
    stored = {}
    for name, text in (("plain", "key,n\n1,5\n"), ("commas", "key,n,\n1,5,\n")):
        path = Path(folder, name, "day=7", "a.csv")
        path.parent.mkdir(parents=True)
        path.write_text(text)
        session.execute(f"CREATE TABLE {name} (id int, day int, n int)")
        rig.attempt(session, f"COPY {name} FROM '{name}/*/*.csv' (FORMAT csv, HEADER)")
        stored[name] = rig.attempt(session, f"TABLE {name}")
    rig.verdict(stored["commas"] not in ([], [(1, 7, 5)]), stored)
