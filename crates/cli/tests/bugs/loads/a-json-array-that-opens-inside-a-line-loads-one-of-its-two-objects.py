"""Under a reject limit, a JSON array of two objects loads only the second, if the first shares its line with the key that the array belongs to.

Promise: docs/loading.md: a bad row that takes good ones with it fails the load.
Cause: `ArrayPart::of` in crates/copy/src/json_lines.rs cannot tell that line from a row that was cut short.
Control: the array opens at the end of a line.
"""

import tempfile
from pathlib import Path

import rig

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE scan (id int)")

    def load(gap):
        Path(folder, "array").write_text('{"rows": [' + gap + '{"id": 1},\n{"id": 2}\n]}\n')
        return rig.attempt(db, "COPY scan FROM 'array' (FORMAT json) SEGMENT REJECT LIMIT 100")

    if (control := load("\n")).startswith("COPY"):
        rig.undecided(f"the control gave {control}")
    seen = load("")
    rig.verdict(seen == "COPY 1", f"the load gave {seen}")
