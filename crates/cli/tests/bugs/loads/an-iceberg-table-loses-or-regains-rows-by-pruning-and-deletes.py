"""Lists of values, bounds in milliseconds, shared files of position deletes and narrow declared types must all give the table's rows.

Promise: docs/external-data.md, "Iceberg".
"""

import datetime
import tempfile

import rig  # First, so that a missing package is not taken for the bug.
import _iceberg
import pyarrow as pa

PATH_FIELD, POSITION_FIELD = 2147483546, 2147483545
MAPPING = {"schema.name-mapping.default": '[{"field-id": 1, "names": ["at"]}]'}
wrong = []


def expect(sql, wanted):
    if (seen := rig.attempt(db, sql)) != wanted:
        wrong.append(f"{sql:.200} gave {seen}, and not {wanted}")


def create(table, declared, *definition, **more):
    _iceberg.write(f"{folder}/{table}", *definition, **more)
    db.execute(f"CREATE EXTERNAL TABLE {table} ({declared}) LOCATION ('{table}') FORMAT 'iceberg'")


def bounds(low, high):
    return {1: (low.to_bytes(8, "little"), high.to_bytes(8, "little"))}


def rows(**columns):
    return _iceberg.with_ids(pa.table(columns), range(1, len(columns) + 1))


with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    tens = [{"rows": rows(id=[first, first + 9], n=[1, 2]), "bounds": bounds(first, first + 9)} for first in range(0, 100, 10)]
    create("tens", "id bigint, n bigint", [("id", "long"), ("n", "long")], tens)
    pairs = ", ".join(f"({id}, 2)" for id in [99, 19, *range(1000, 1300)])
    for condition in "id IN (99, 1000, 19, -5)", "id = 19 OR id = 99 OR id = 500", f"(id, n) IN ({pairs})", "id = 19 OR id > 98":
        expect(f"SELECT id FROM tens WHERE {condition} ORDER BY 1", [(19,), (99,)])
        if "Files: 2'" not in str(rig.attempt(db, f"EXPLAIN SELECT id FROM tens WHERE {condition}")):
            wrong.append(f"{condition:.60} does not leave two files")

    march = pa.array([datetime.datetime(2024, 3, 1)], pa.timestamp("ms"))
    create("migrated", "at timestamp", [("at", "timestamp")], [{"rows": pa.table({"at": march}), "bounds": bounds(march[0].value, march[0].value)}], properties=MAPPING)
    for condition in "> '2024-01-01'", "= '2024-03-01'":
        expect(f"SELECT count(*) FROM migrated WHERE at {condition}", [(1,)])

    # Two files of deletes, which are not in order, each name every data file.
    paths = [f"{folder}/shared/data/{number:05}.parquet" for number in range(1, 13)]
    data = [{"rows": rows(id=[0, 1, 2, 3], n=[number] * 4)} for number in range(12)]
    deletes = [pa.table({"file_path": paths[::-1] + paths, "pos": [first] * 12 + [3] * 12}) for first in (0, 1)]
    deletes = [{"rows": _iceberg.with_ids(it, [PATH_FIELD, POSITION_FIELD]), "has_positions": True, "row_group_size": 5} for it in deletes]
    create("shared", "id bigint, n bigint", [("id", "long"), ("n", "long")], data + deletes)
    expect("SELECT id, count(DISTINCT n) FROM shared GROUP BY 1", [(2, 12)])

    # Only a live row may fail to fit.
    columns = [("id", "long"), ("n", "long"), ("code", "string")]
    files = [{"rows": rows(id=[1, 2], n=[1, 2**40], code=["ab", "ab  "])}]
    delete = {"rows": rows(id=[2]), "equality_ids": [1]}
    create("deleted", "n int, code varchar(2)", columns, [*files, delete])
    create("live", "n int, code varchar(2)", columns, [*files, delete, *files])
    expect("TABLE deleted", [(1, "ab")])
    expect("SELECT n FROM live", "22003")
    expect("SELECT code FROM live", "22001")

    # Through a barrier, the plan must be the same whichever files and deletes the reader's condition leaves.
    files = [{"rows": rows(id=[5, 7]), "bounds": bounds(5, 7)}, {"rows": rows(id=[5]), "equality_ids": [1]}]
    create("guarded", "id bigint", [("id", "long")], files)
    db.execute("CREATE VIEW odd WITH (security_barrier) AS SELECT * FROM guarded WHERE id % 2 = 0; CREATE ROLE ann; GRANT SELECT ON odd TO ann")
    db.execute("SET SESSION AUTHORIZATION ann")
    plans = {str(rig.attempt(db, f"EXPLAIN SELECT * FROM odd WHERE id >= {least}")).replace(f">= {least}", "") for least in (7, 8)}
    if len(plans) != 1:
        wrong.append(f"the plans differ: {plans}")
rig.verdict(bool(wrong), "\n".join(wrong) or "each table gave its rows")
