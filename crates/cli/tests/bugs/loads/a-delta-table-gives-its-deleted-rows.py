"""The folder of a Delta Lake table, or of a like format, is read as plain files, so those that its log has removed are counted. It should give 0A000.

Also, a folder such as `_day=1` is taken for a hidden one, and its rows are left out in silence. Both hold in the load folder and in a bucket. Needs moto.
"""

import tempfile
from pathlib import Path

import rig  # First, so that a missing package is not taken for the bug.
import _bucket
import psycopg

# Each format, and a file by which it is known.
FORMATS = {
    "Delta": "_delta_log/00000000000000000000.json",
    "Iceberg": "metadata/00001-0b9c5e1c-7a53-4b7e-9d0e-2f6a1c3d4e5f.metadata.json",
    "Hudi": ".hoodie/hoodie.properties",
    "Paimon": "snapshot/snapshot-1",
    "Spark": "_spark_metadata/0",
    "Hive": "data/day=1/delta_0000001_0000001_0000/000000_0",
    "DuckLake": "data/day=1/ducklake-0b9c5e1c-7a53-4b7e-9d0e-2f6a1c3d4e5f.parquet",
}
PLAIN = ["late.csv", "_day=1/a.csv", "_day=2/a.csv", "metadata/a.metadata.json", "snapshot/a.csv", "snapshot/snapshot-20250301/a.csv", "delta_2025_03/a.csv"]
HIDDEN = ["_day=3.csv", "_temporary/day=1/a.csv", ".day=1/a.csv"]
WANTED = {"plain": "COPY 7", "plain/*=*": "COPY 2", "Delta/data/day=1/a.csv": "COPY 1"}
# Of each of these folders only `open` may be listed.
REFUSALS = ["400", "401", "403", "404"]
WANTED |= {f"{status}/open": "COPY 1" for status in REFUSALS}
WANTED |= {path: f"0A000 {name}" for name in FORMATS for path in (name, f"{name}/data/day=1", f"{name}/*/day=*", f"{name}*/data")}


def serve(request, respond):
    prefix = request["QUERY_STRING"].partition("prefix=")[2]
    if prefix[:3] in REFUSALS and "open" not in prefix:
        respond(f"{prefix[:3]} Refused", [])
        return []
    return _bucket.moto(request, respond)


def load(path):
    try:
        return db.execute(f"COPY t FROM '{path}' CSV").statusmessage
    except psycopg.Error as error:
        return " ".join([error.sqlstate, *(name for name in FORMATS if name in error.diag.message_primary)])


s3 = _bucket.start(serve)
with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, "--bucket", "lake", hosts=3, segments_per_host=1, env=_bucket.AWS) as cluster:
    tables = [f"{name}/{file}" for name, mark in FORMATS.items() for file in (mark, "data/day=1/a.csv")]
    for key in [*tables, *(f"plain/{file}" for file in PLAIN + HIDDEN), *(f"{status}/open/a.csv" for status in REFUSALS)]:
        Path(folder, key).parent.mkdir(parents=True, exist_ok=True)
        Path(folder, key).write_text("1\n")
        s3.put_object(Bucket="lake", Key=key, Body=b"1\n")
    Path(folder, "link").symlink_to("Delta/data")
    db = cluster.connect()
    db.execute("CREATE TABLE t (id int)")
    wanted = {place + path: outcome for place in ("", "s3://lake/") for path, outcome in WANTED.items()} | {"link": "0A000 Delta"}
    wrong = {path: got for path, outcome in wanted.items() if (got := load(path)) != outcome}
    rig.verdict(wrong, f"these loads went wrong: {wrong}")
