"""A bytea value in a folder's name is read with PostgreSQL's escapes. Arrow and Spark write the bytes themselves, and DuckDB has other escapes,
so a value can be changed with no error. docs/loading.md says that it arrives exactly, or is an error.
Cause: value_in_path (crates/copy/src/parquet/spark.rs) reads every name as COPY reads text.
"""

import tempfile
from pathlib import Path
from urllib.parse import quote

import rig  # First, so that a missing package is not taken for the bug.
import pyarrow as pa
import pyarrow.parquet as pq

AMBIGUOUS = "22P02"
# The file's writer, the folder's spelling, and what must be stored.
CASES = [
    ("parquet-cpp", rb"a\\b", rb"a\\b"),
    ("parquet-cpp", rb"\101", rb"\101"),
    ("parquet-cpp", b"\xff\0", b"\xff\0"),
    ("parquet-cpp", b"plain", b"plain"),
    ("parquet-cpp", rb"\x41", AMBIGUOUS),
    ("parquet-mr", rb"a\b", rb"a\b"),
    ("DuckDB", rb"\xAB", b"\xab"),
    ("DuckDB", rb"\xFF\x00a\x5C", b"\xff\0a\\"),
    ("DuckDB", rb"\xAB12", AMBIGUOUS),
    ("DuckDB", rb"\101", b"A"),
    ("DuckDB", rb"a\\b", rb"a\b"),
    ("another", rb"\x4142", b"AB"),
]

pq.write_table(pa.table({"id": [1]}), sink := pa.BufferOutputStream())
FILE = sink.getvalue().to_pybytes()
ARROW = b"parquet-cpp-arrow"

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db, wrong = cluster.connect(), 0
    db.execute("CREATE TABLE t (id bigint, tag bytea)")
    for number, (writer, spelling, expected) in enumerate(CASES):
        (part := Path(folder, str(number), f"tag={quote(spelling)}")).mkdir(parents=True)
        (part / "0.parquet").write_bytes(FILE.replace(ARROW, writer.encode().ljust(len(ARROW))))
        db.execute("TRUNCATE t")
        outcome = rig.attempt(db, f"COPY t FROM '{number}' (FORMAT parquet)")
        if outcome == "COPY 1":
            [(outcome,)] = rig.attempt(db, "SELECT tag FROM t")
        print(f"{spelling} of {writer}: {outcome}")
        wrong += outcome != expected
    rig.verdict(wrong, f"{wrong} of {len(CASES)} loads had the wrong outcome")
