"""A column that is declared with a name of over 63 bytes gets NULL from the JSON key, Parquet column or folder of that very name.

Promise: docs/loading.md: they "are matched with a table's columns by name".
Cause: SQL truncates the column's name, and crates/copy/src/names.rs compared it with the whole of the file's.
Control: a name of 63 bytes.
"""

import json
import tempfile
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import rig

STEM = "k" * 63

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()

    def load(column, row, form="json", within="flat"):
        Path(folder, within).mkdir(exist_ok=True)
        Path(folder, within, "json").write_text(json.dumps(row) + "\n")
        pq.write_table(pa.Table.from_pylist([row]), Path(folder, within, "parquet"))
        db.execute(f"DROP TABLE IF EXISTS answer; CREATE TABLE answer ({column} int)")
        fill = "FILL MISSING FIELDS" if form == "parquet" else ""
        outcome = rig.attempt(db, f"COPY answer FROM '{within}/{form}' (FORMAT {form}) {fill}")
        return db.execute("TABLE answer").fetchone()[0] if outcome == "COPY 1" else outcome

    if load(STEM, {STEM: 1}) != 1:
        rig.undecided("the control fails")
    seen = []
    for form in "json", "parquet":
        seen += [load(name, {name: 1}, form) for name in (STEM + "x", STEM.upper() + "X" * 90, "ø" * 32)]
        seen.append(load(STEM + "x", {"id": 2}, form, f"{STEM}x=1"))
        seen.append(load(STEM, {STEM + "x": 2, STEM: 1, STEM + "y": 3}, form))
        seen.append(load(STEM + "y", {STEM + "x": 2, STEM + "y": 1}, form))
    rig.verdict(seen != [1, 1, 1, 1, 1, "42702"] * 2, f"the loads gave {seen}")
