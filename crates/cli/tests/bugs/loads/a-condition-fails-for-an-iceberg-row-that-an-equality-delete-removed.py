"""A stream of changes corrects a row of an Iceberg table, by an equality delete and a new row. `SELECT *` shows only the good rows, but
`WHERE code::int > 15` fails with 22P02 and quotes the deleted value, and `WHERE 6 / pieces > 1` fails with 22012, though no row of the snapshot has such a value.
Nothing that the reader writes in the condition is at fault, and the query fails until the table's files are rewritten. With a position delete it works.
"""

import tempfile

import rig  # First, so that a missing package is not taken for the bug.
import _iceberg
import pyarrow as pa

COLUMNS = [("id", "long"), ("code", "string"), ("pieces", "long")]
QUERIES = {
    "SELECT id FROM {} WHERE code::int > 15 ORDER BY id": [(2,), (3,)],
    "SELECT id FROM {} WHERE 6 / pieces > 2 ORDER BY id": [(1,), (2,)],
    "SELECT code FROM {}_narrow ORDER BY id": [("10",), ("20",), ("30",)],
}


def rows(*records):
    return {"rows": _iceberg.with_ids(pa.table(dict(zip(("id", "code", "pieces"), zip(*records)))), [1, 2, 3])}


def differences(table):
    seen = {query: rig.attempt(db, query.format(table)) for query in QUERIES}
    return {query.format(table): got for query, got in seen.items() if got != QUERIES[query]}


with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    for table, first in ("control", (2, "15", 9)), ("corrected", (2, "unknown", 0)):
        delete = {"rows": _iceberg.with_ids(pa.table({"id": [2]}), [1]), "equality_ids": [1]}
        _iceberg.write(f"{folder}/{table}", COLUMNS, [rows((1, "10", 1), first, (3, "30", 3)), delete, rows((2, "20", 2))])
        db.execute(f"CREATE EXTERNAL TABLE {table} (id bigint, code text, pieces bigint) LOCATION ('{table}') FORMAT 'iceberg'")
        db.execute(f"CREATE EXTERNAL TABLE {table}_narrow (id bigint, code varchar(2)) LOCATION ('{table}') FORMAT 'iceberg'")
    whole = [rig.attempt(db, f"SELECT * FROM {table} ORDER BY id") for table in ("control", "corrected")]
    if whole[0] != whole[1] or differences("control"):
        rig.undecided(f"the tables have {whole}, and the control gave {differences('control')}")
    wrong = differences("corrected")
    rig.verdict(wrong, f"both tables have the rows {whole[1]}, but: {wrong}")
