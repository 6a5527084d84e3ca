"""DuckDB 1.4 names a NULL partition `region=NULL`, which loads as text. Spark's legacy calendar is read as Gregorian, so 0001-01-01 loads two days early.

Those programs wrote the files. Each of Spark's has ten times from 0001 to 2025 as text in `t`, and cast to each of its types in the other columns.
`int96` and `micros` are in the legacy calendar and UTC, `paris` is in that calendar and Europe/Paris, and `corrected` is Gregorian.
"""

import shutil
import tempfile
from pathlib import Path

import rig  # First, so that a missing package is not taken for the bug.
import duckdb

RIGHT_DATES = "d = t::date AND l = ARRAY[d] AND ntz = t::timestamp"
WANTED = {"int96": 10, "micros": 10, "corrected": 10, "paris": "22008", "paris without instants": 10, "duckdb-1.4": [("north",), (None,)], "duckdb-now": [("NULL",), (None,)]}


def right_rows(file, columns="t, d, ts, ntz, l", condition=f"{RIGHT_DATES} AND ts = t::timestamptz"):
    db.execute("TRUNCATE times")
    tag = rig.attempt(db, f"COPY times ({columns}) FROM 'spark-4.3/{file}.parquet' (FORMAT parquet)")
    return db.execute(f"SELECT count(*) FROM times WHERE {condition}").fetchone()[0] if tag == "COPY 10" else tag


with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    shutil.copytree(Path(__file__).parent / "files", folder, dirs_exist_ok=True)
    duckdb.execute(f"COPY (FROM (VALUES (1, 'NULL'), (2, NULL)) v(id, region)) TO '{folder}/duckdb-now' (FORMAT parquet, PARTITION_BY region)")
    db = cluster.connect()
    db.execute("SET timezone = UTC; CREATE TABLE regions (id int, region text); CREATE TABLE times (t text, d date, ts timestamptz, ntz timestamp, l date[])")
    got = {file: right_rows(file) for file in ("int96", "micros", "corrected", "paris")}
    got["paris without instants"] = right_rows("paris", "t, d, ntz, l", RIGHT_DATES)
    for name in "duckdb-1.4", "duckdb-now":
        db.execute(f"TRUNCATE regions; COPY regions FROM '{name}' (FORMAT parquet)")
        got[name] = rig.attempt(db, "SELECT DISTINCT region FROM regions ORDER BY 1")
    rig.verdict(got != WANTED, f"the loads gave {got}")
