"""An Iceberg field was widened from `float` to `double`. In a struct or a map, and in a column that is declared `numeric`, the older files then give 0.1 where the table's value is 0.10000000149011612.
Spark 3.5 reads the latter, and a newer file that has the same value gives it here too, so one value makes two groups. A plain `double precision` column is right.
Version 3 also lets a `date` become a `timestamp`. The older files then give 42804, whose hint cannot be followed, since the newer files give it for `date`.
"""

import datetime
import json
import tempfile
from pathlib import Path

import rig  # First, so that a missing package is not taken for the bug.
import _iceberg
import pyarrow as pa

TENTH = pa.array([0.1], pa.float32())[0].as_py()
PARCEL = {"type": "struct", "fields": [{"id": 9, "name": "weight", "required": False, "type": "double"}]}


def weights(ty):
    parcel = pa.struct([pa.field("weight", ty, metadata={"PARQUET:field_id": "9"})])
    return {"rows": _iceberg.with_ids(pa.table({"weight": pa.array([TENTH], ty), "parcel": pa.array([{"weight": TENTH}], parcel)}), [1, 2])}


def values(table, column, declared):
    db.execute(f"DROP EXTERNAL TABLE IF EXISTS t; CREATE EXTERNAL TABLE t ({column} {declared}) LOCATION ('{table}') FORMAT 'iceberg'")
    return rig.attempt(db, f"SELECT DISTINCT {column}::text FROM t ORDER BY 1")


with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    # One value, in a file from before the change and in one from after it.
    _iceberg.write(f"{folder}/weights", [("weight", "double"), ("parcel", PARCEL)], [weights(pa.float32()), weights(pa.float64())])
    days = [{"rows": _iceberg.with_ids(pa.table({"sent": [it]}), [1])} for it in (datetime.date(2025, 3, 1), datetime.datetime(2025, 3, 1))]
    _iceberg.write(f"{folder}/days", [("sent", "timestamp")], days)
    metadata = Path(folder, "days/metadata/v1.metadata.json")
    metadata.write_text(json.dumps(json.loads(metadata.read_text()) | {"format-version": 3, "next-row-id": 0}))
    if (control := values("weights", "weight", "float8")) != [(str(TENTH),)]:
        rig.undecided(f"the plain column gave {control}")
    seen = {"struct": values("weights", "parcel", "jsonb"), "numeric": values("weights", "weight", "numeric"), "date": values("days", "sent", "timestamp")}
    wrong = {what: got for what, got in seen.items() if len(got) != 1}
    rig.verdict(wrong, f"one value was read as {wrong}")
