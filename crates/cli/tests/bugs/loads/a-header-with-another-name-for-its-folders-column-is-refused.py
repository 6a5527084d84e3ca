"""Under a folder `day=...`, a file with the header `id,sale_day,n` is refused, though its `sale_day` is the folder's day.

Promise: without HEADER MATCH, fields go to columns by position. Release 0.3.0 loaded the file.
Cause: crates/copy/src/header.rs took every such field for a spare one.
Control: a field that differs from the folder's value in any row, or that would shift the others, is still refused.
"""

import tempfile
from pathlib import Path

import rig

MANY = 60_000
CASES = [
    ("2025-03-01", "id,sale_day,n\n1,2025-03-01,5\n", [(1, "2025-03-01", 5, 1)]),
    ("2025-03-01", 'ID,"Sold on",N\r\n1,"2025-03-01",5', [(1, "2025-03-01", 5, 1)]),
    ("07", "id,sale_day,n\n1,7,5\n", "55000"),
    ("7", "id,sale_day,n\n" + "1,7,5\n" * MANY, [(1, "7", 5, MANY)]),
    ("__HIVE_DEFAULT_PARTITION__", "id,sale_day,n\n1,,5\n", [(1, None, 5, 1)]),
    ("7", "id,sale_day,n\n", []),
    ("7", "id,pallets,n\n" + "1,7,5\n" * MANY + "1,8,5\n", "22P04"),
    ("7", "id,n,pallets\n1,7,5\n", "22P04"),
    ("7", "id,n,\n1,7,\n", "22P04"),
]

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    faults = []
    for number, (day, text, expected) in enumerate(CASES):
        path = Path(folder, f"t{number}", f"day={day}", "a.csv")
        path.parent.mkdir(parents=True)
        path.write_text(text)
        db.execute(f"CREATE TABLE t{number} (id int, day text, n int)")
        got = rig.attempt(db, f"COPY t{number} FROM 't{number}' (FORMAT csv, HEADER)")
        if got.startswith("COPY"):
            got = rig.attempt(db, f"SELECT *, count(*) FROM t{number} GROUP BY 1, 2, 3")
        if got != expected:
            faults.append(f"{text[:30]!r} gave {got}")
    rig.verdict(faults, "; ".join(faults) or "each file was loaded or refused as it should be")
