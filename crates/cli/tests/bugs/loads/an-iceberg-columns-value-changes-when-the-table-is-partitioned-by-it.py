"""The same Iceberg value reads differently from a file that is partitioned by its column than from one that is not, if the declared type is not quite the table's.
A `float` that is declared `double precision` is 0.10000000149011612 in one and 0.1 in the other, so after a change of partitions one value makes two groups.
A `binary` that is declared `text` is `ab` in one and `\\x6162` in the other. Pairs that give 42804 elsewhere are guessed: a `uuid` as `text` loses its hyphens,
so `WHERE u = 'f79c3e09-...'` finds nothing, and a `timestamp` as `timestamptz` is another instant in each session's zone. Tables that Spark 3.5 writes give the same, but for the uuid, which it lacks.
"""

import datetime
import tempfile
import uuid

import rig  # First, so that a missing package is not taken for the bug.
import _iceberg
import pyarrow as pa

KEY = uuid.UUID("f79c3e09-677c-4bbd-a479-3f349cb785e7")
NOON = datetime.datetime(2025, 3, 1, 12)
# Iceberg's type, Avro's, the stored value, the partition's, and the declared type.
CASES = [
    ("float", "float", pa.array([0.1], pa.float32()), 0.1, "double precision"),
    ("binary", "bytes", pa.array([b"ab"]), b"ab", "text"),
    ("uuid", {"type": "fixed", "name": "uuid_fixed", "size": 16, "logicalType": "uuid"}, pa.array([KEY.bytes], pa.binary(16)), KEY.bytes, "text"),
    ("timestamp", {"type": "long", "logicalType": "timestamp-micros", "adjust-to-utc": False}, pa.array([NOON]), pa.array([NOON])[0].value, "timestamptz"),
]


def read(table, declared):
    created = rig.attempt(db, f"CREATE EXTERNAL TEMP TABLE t (v {declared}) LOCATION ('{table}') FORMAT 'iceberg'")
    seen = rig.attempt(db, "SELECT v::text FROM t")
    db.execute("DROP EXTERNAL TABLE IF EXISTS t")
    return seen if created.startswith("CREATE") else created


with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("SET TimeZone = 'Europe/Oslo'")
    wrong = []
    for kind, avro, stored, partition, declared in CASES:
        rows = _iceberg.with_ids(pa.table({"v": stored}), [1])
        _iceberg.write(f"{folder}/flat_{kind}", [("v", kind)], [{"rows": rows}])
        _iceberg.write(f"{folder}/by_{kind}", [("v", kind)], [{"rows": rows, "partition": [partition]}], [(1, "identity", avro)])
        own = {"float": "real", "binary": "bytea"}.get(kind, kind)
        if read(f"flat_{kind}", own) != read(f"by_{kind}", own):
            rig.undecided(f"the two tables of {kind} differ under their own type")
        flat, partitioned = read(f"flat_{kind}", declared), read(f"by_{kind}", declared)
        if flat != partitioned and not isinstance(partitioned, str) and partitioned != [(str(KEY),)]:
            wrong.append(f"{kind} as {declared} gives {flat}, but {partitioned} from a partition")
    rig.verdict(wrong, "\n".join(wrong) or "all agree")
