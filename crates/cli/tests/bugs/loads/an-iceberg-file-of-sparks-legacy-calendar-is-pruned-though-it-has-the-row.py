"""Parquet files that Spark wrote in its legacy calendar were taken into an Iceberg table by `add_files`. One has only the placeholder date 0001-01-01.
`SELECT *` shows that date, but `WHERE valid_from = '0001-01-01'` and `>= '0001-01-01'` leave the file's rows out. The table that Spark 3.5 makes so with Iceberg 1.6.1 gives the same.
Iceberg's own reader does not rebase, and shows 0000-12-30, which the bounds have too. Either reading would do, if conditions agreed with it.
"""

import tempfile

import rig  # First, so that a missing package is not taken for the bug.
import _iceberg
import pyarrow as pa

# 1 January of the year 1, in days since 1970.
GREGORIAN, JULIAN = -719_162, -719_164
LEGACY = {"org.apache.spark.version": "3.5.6", "org.apache.spark.legacyDateTime": "", "org.apache.spark.timeZone": "UTC"}
MAPPING = {"schema.name-mapping.default": '[{"field-id": 1, "names": ["valid_from"]}]'}


def counts(table, day, properties):
    rows = pa.table({"valid_from": pa.array([day, day], pa.date32())}).replace_schema_metadata(properties)
    bound = day.to_bytes(4, "little", signed=True)
    _iceberg.write(f"{folder}/{table}", [("valid_from", "date")], [{"rows": rows, "bounds": {1: (bound, bound)}}], properties=MAPPING)
    db.execute(f"CREATE EXTERNAL TABLE {table} (valid_from date) LOCATION ('{table}') FORMAT 'iceberg'")
    shown = rig.attempt(db, f"SELECT DISTINCT valid_from::text FROM {table}")
    if shown == "0A000":
        rig.verdict(False, "the file is refused")
    return shown[0][0], [rig.attempt(db, f"SELECT count(*) FROM {table} WHERE valid_from {it} '{shown[0][0]}'")[0][0] for it in ("=", ">=")]


with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    if (control := counts("modern", GREGORIAN, None)) != ("0001-01-01", [2, 2]):
        rig.undecided(f"a file of the Gregorian calendar gave {control}")
    shown, found = counts("legacy", JULIAN, LEGACY)
    rig.verdict(found != [2, 2], f"both rows have {shown}, and = and >= that date find {found} of them")
