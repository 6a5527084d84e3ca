"""Files that pyarrow and DuckDB write with their usual types and options must load, with their values.

Promise: docs/loading.md, "Parquet".
"""

import tempfile
import uuid
from datetime import date, datetime, time, timedelta, UTC
from decimal import Decimal

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import rig

NOON = datetime(2025, 3, 1, 12)
# The table's type, a value, and the Arrow types in which it is written.
COLUMNS = [
    ("bigint", 7, [pa.int8(), pa.uint8(), pa.int16(), pa.uint16(), pa.int32(), pa.uint32(), pa.int64(), pa.uint64()]),
    ("float8", 0.5, [pa.float16(), pa.float32(), pa.float64()]),
    ("numeric", Decimal("-1.25"), [pa.decimal32(5, 2), pa.decimal64(15, 2), pa.decimal128(38, 2), pa.decimal256(20, 2), pa.decimal256(60, 2)]),
    ("text", "ø", [pa.string(), pa.large_string(), pa.string_view(), pa.dictionary(pa.int8(), pa.string())]),
    ("text", None, [pa.null()]),
    ("bytea", b"ab", [pa.binary(), pa.large_binary(), pa.binary(2)]),
    ("boolean", True, [pa.bool_()]),
    ("date", NOON.date(), [pa.date32(), pa.date64()]),
    ("time", time(1, 2, 3), [pa.time32("s"), pa.time32("ms"), pa.time64("us"), pa.time64("ns")]),
    ("timestamp", NOON, [pa.timestamp(unit) for unit in ("s", "ms", "us", "ns")]),
    ("interval", timedelta(days=2, seconds=3), [pa.duration(unit) for unit in ("s", "ms", "us", "ns")]),
    ("bigint[]", [1, None], [pa.list_(pa.int32()), pa.large_list(pa.int64())]),
    ("jsonb", {"a": 1}, [pa.struct([("a", pa.int32())]), pa.map_(pa.string(), pa.int64())]),
]
ARROW_OPTIONS = [
    {},
    {"version": "1.0", "compression": "gzip"},
    {"data_page_version": "2.0", "compression": "zstd", "write_page_index": True, "write_page_checksum": True},
    {"use_dictionary": False, "compression": "lz4", "store_decimal_as_integer": True, "use_compliant_nested_type": False},
    {"flavor": "spark", "compression": "brotli", "row_group_size": 1},
]
DUCK_COLUMNS = [
    ("interval", "INTERVAL '2 days 3.004 seconds'", timedelta(days=2, seconds=3.004)),
    ("uuid", f"'{uuid.UUID(int=7)}'::uuid", uuid.UUID(int=7)),
    ("text", "'b'::ENUM('a', 'b')", "b"),
    ("numeric", "12::hugeint", 12),
    ("numeric", "1.5::decimal(4, 1)", Decimal("1.5")),
    ("jsonb", "'[1]'::json", [1]),
    ("date", "DATE '2025-03-01'", date(2025, 3, 1)),
    ("timestamptz", "TIMESTAMPTZ '2025-03-01 12:00+00'", NOON.replace(tzinfo=UTC)),
    ("int[]", "[1, 2]", [1, 2]),
    ("jsonb", "{'span': INTERVAL '1 month'}", {"span": "1 mon"}),
]


def check(name, types, values):
    db.execute(f"DROP TABLE IF EXISTS t; CREATE TABLE t ({', '.join(f'c{n} {ty}' for n, ty in enumerate(types))}) DISTRIBUTED RANDOMLY")
    db.execute(f"COPY t FROM '{name}' (FORMAT parquet)")
    found = db.execute("TABLE t ORDER BY c0").fetchall()
    if found != [tuple(values), (None,) * len(values)]:
        rig.verdict(True, f"{name} gave {found}")


with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    types, values, arrays = zip(*((ty, value, pa.array([value, None], arrow)) for ty, value, arrows in COLUMNS for arrow in arrows))
    for number, options in enumerate(ARROW_OPTIONS):
        pq.write_table(pa.table({f"c{n}": array for n, array in enumerate(arrays)}), f"{folder}/arrow{number}", **options)
        check(f"arrow{number}", types, values)
    types, spellings, values = zip(*DUCK_COLUMNS)
    select = ", ".join(f"CASE WHEN range = 0 THEN {spelling} END AS c{n}" for n, spelling in enumerate(spellings))
    for version in "V1", "V2":
        duckdb.sql(f"COPY (SELECT {select} FROM range(2)) TO '{folder}/{version}' (FORMAT parquet, PARQUET_VERSION {version})")
        check(version, types, values)
rig.verdict(False, "every file gave its values")
