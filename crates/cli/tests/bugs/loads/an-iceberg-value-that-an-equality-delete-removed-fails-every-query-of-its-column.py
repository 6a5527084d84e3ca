"""An Iceberg table had a value that is not of the declared type, such as 'oops' in a string that is declared `uuid`, `jsonb`, `interval` or `char(2)`, or 1.50 in a decimal that is declared `bigint`.
An equality delete has removed that row. Every query of the column still fails.

Promise: docs/external-data.md, "All deletes apply"; a query's result is that of the snapshot's rows.
Control: the same row, removed by its position.
"""

import tempfile
from datetime import datetime
from decimal import Decimal

import rig  # First, so that a missing package is not taken for the bug.
import _iceberg
import pyarrow as pa

CASES = [
    ("string", pa.string(), "uuid", "0b9c5e1c-7a53-4b7e-9d0e-2f6a1c3d4e5f", "oops"),
    ("string", pa.string(), "jsonb", "{}", "oops"),
    ("string", pa.string(), "char(2)", "DE", "oops"),
    ("decimal(9, 2)", pa.decimal128(9, 2), "bigint", Decimal("1.00"), Decimal("1.50")),
    ("timestamp", pa.timestamp("us"), "timestamp(0)", datetime(2025, 3, 1), datetime(2025, 3, 1, microsecond=600000)),
]


def count(name, by_position, ty, stored, declared, good, bad):
    data = {"rows": _iceberg.with_ids(pa.table({"id": [1, 2], "v": pa.array([good, bad], stored)}), [1, 2])}
    positions = _iceberg.with_ids(pa.table({"file_path": [f"{folder}/{name}/data/00001.parquet"], "pos": [1]}), [2147483546, 2147483545])
    delete = {"rows": positions, "has_positions": True} if by_position else {"rows": _iceberg.with_ids(pa.table({"id": [2]}), [1]), "equality_ids": [1]}
    _iceberg.write(f"{folder}/{name}", [("id", "long"), ("v", ty)], [data, delete])
    db.execute(f"CREATE EXTERNAL TABLE {name} (id bigint, v {declared}) LOCATION ('{name}') FORMAT 'iceberg'")
    return rig.attempt(db, f"SELECT count(v) FROM {name}")


with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    control = [count(f"p{number}", True, *case) for number, case in enumerate(CASES)]
    if control != [[(1,)]] * len(CASES):
        rig.undecided(f"with position deletes the counts were {control}")
    seen = {case[2]: count(f"e{number}", False, *case) for number, case in enumerate(CASES)}
    rig.verdict(list(seen.values()) != control, f"with equality deletes the counts were {seen}")
