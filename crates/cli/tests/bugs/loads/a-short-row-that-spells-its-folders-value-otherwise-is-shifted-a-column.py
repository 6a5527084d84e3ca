"""A CSV file has the column that its folder names, and leaves out the last one, under FILL MISSING FIELDS. It spells the folder's value otherwise:
`t` under `k=true`, `1.50` under `k=1.5`, `20250301` under `k=2025-03-01`. The load must not commit that field into the next column, which should be NULL.

Promise: docs/loading.md: "Columns in folders' names". The last case contradicts its folder.
Control: a file that spells the value as its folder does is loaded rightly or refused.
"""

import tempfile
from pathlib import Path

import rig


def load(table, ty, in_folder, in_file):
    """What the last column has after the load, or None if it is empty in every row or the load is refused."""
    Path(folder, table, f"k={in_folder}").mkdir(parents=True)
    Path(folder, table, f"k={in_folder}", "a.csv").write_text(f"x,{in_file}\ny,{in_file}\n")
    db.execute(f"CREATE TABLE {table} (a text, k {ty}, note text)")
    if (outcome := rig.attempt(db, f"COPY {table} FROM '{table}' (FORMAT csv) FILL MISSING FIELDS")) not in ("COPY 2", "22P04"):
        rig.undecided(f"the load of {table} gave {outcome}")
    return db.execute(f"SELECT max(note) FROM {table}").fetchone()[0]


CASES = [("bool", "true", "t"), ("numeric(9, 2)", "1.5", "1.50"), ("date", "2025-03-01", "20250301"), ("timestamp", "2025-03-01 10%3A00%3A00", "2025-03-01T10:00:00"), ("int", "3", "4")]
with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    if note := load("control", "bool", "true", "true"):
        rig.undecided(f"the control stored {note!r}")
    notes = [load(f"t{number}", *case) for number, case in enumerate(CASES)]
    rig.verdict(any(notes), f"the column that the files leave out got {notes}")
