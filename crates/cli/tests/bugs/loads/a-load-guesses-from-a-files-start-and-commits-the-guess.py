"""Files whose first bytes, first lines or names mislead. Each must give its rows, or an error that names the cause.

Promise: docs/loading.md, "Rejected rows" and "Columns in folders' names"; a file that gave no good row is not logged as loaded.
"""

import gzip
import io
import json
import tempfile
import uuid
import zlib
from datetime import datetime
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import rig

MARK = "\ufeff".encode()
LIMIT = "SEGMENT REJECT LIMIT 1000000"
CSV = "".join(f"depot {n * 7919 % 1000},{n}\n" for n in range(300)).encode()
OBJECT = b'{"depot": "a", "n": 1}'


def parquet(columns, **options):
    sink = io.BytesIO()
    pq.write_table(pa.table(columns), sink, **options)
    return sink.getvalue()


# A file's name and bytes, how it is loaded, and its rows or a part of the error.
CASES = [
    ("a.gz", gzip.compress(MARK + b'"a",1\n'), "CSV", [("a", 1)]),
    ("a", MARK + b"a\t1\n", "", [("a", 1)]),
    ("a", MARK, "CSV", []),
    ("a", MARK + "ø,1\n".encode(), "(FORMAT csv, ENCODING 'LATIN1')", "byte order mark"),
    ("a", zlib.compress(CSV), f"CSV {LIMIT}", "zlib"),
    ("a", zlib.compress(CSV)[2:-4], f"CSV {LIMIT}", "binary data"),
    ("a", pa.compress(CSV, "brotli", asbytes=True), f"CSV HEADER {LIMIT}", "binary data"),
    ("a.snappy", pa.compress(CSV, "snappy", asbytes=True), f"CSV {LIMIT}", "Snappy"),
    ("a", parquet({"depot": ["a"], "n": [1]}), f"CSV HEADER {LIMIT}", "Parquet"),
    ("a", CSV.decode().encode("utf-16"), "CSV", "UTF-16"),
    ("a", CSV.replace(b"\n", b"\x1e"), f"CSV {LIMIT}", "one line"),
    ("a", CSV.replace(b"\n", b"|"), "CSV HEADER", "one line"),
    ("a", b"depot,n\n" + b"a,1|" * 2000, "CSV HEADER SEGMENT REJECT LIMIT 100", "limit reached"),
    ("a", b"a,1\n\x00\x01\x02\x03\x04\x05\xff\nb,2\n", f"CSV {LIMIT}", [("a", 1), ("b", 2)]),
    ("a", OBJECT + b"\n" + b" ".join([OBJECT] * 3), f"(FORMAT json) {LIMIT}", "several objects"),
    ("a", OBJECT + b'\n{"dep' + OBJECT * 3, f"(FORMAT json) {LIMIT}", "several objects"),
    ("a", OBJECT + b'\n{"parts": [{"a": 1}, {"a": 2}\n', f"(FORMAT json) {LIMIT}", [("a", 1)]),
    ("a", b" ".join([OBJECT] * 3), f"(FORMAT json) {LIMIT}", "one whole object"),
    ("n=5/a", b"a,5\nb,6\n", f"CSV {LIMIT}", "contradicts"),
    ("n=5/a", b'{"depot": "a", "n": null}', "(FORMAT json)", "contradicts"),
    ("n=5/a", parquet({"depot": ["a"], "n": [6]}), "(FORMAT parquet)", "contradicts"),
    ("n=5/n=6/a", b"a\n", "CSV", "contradicts"),
    ("n=5/n=05/a", b"a,5\n", "CSV", [("a", 5)]),
    ("n=5/a", b"a\nb,5\n", "CSV FILL MISSING FIELDS", [("a", 5), ("b", 5)]),
    ("n=5/a", b"x,y,z\na\nb\n", f"CSV {LIMIT}", [("a", 5), ("b", 5)]),
    ("n=5/a", b"x,1\ny,2\na\nb\nc\n", f"CSV {LIMIT}", [("a", 5), ("b", 5), ("c", 5)]),
    ("n=5/a", b"x,1\na\n", f"CSV {LIMIT}", "cannot tell"),
    ("n=5/a", (b"x" * 200_000).join([b"", b",5\n", b"\n", b"\n"]), f"CSV {LIMIT}", "cannot tell"),
]
with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db, wrong = cluster.connect(), []

    def save(name, content):
        Path(folder, name).parent.mkdir(parents=True, exist_ok=True)
        Path(folder, name).write_bytes(content)

    def expect(sql, wanted):
        if (found := rig.attempt(db, sql)) != wanted:
            wrong.append(f"{sql} gave {found!a:.200}")

    db.execute("CREATE TABLE t (depot text, n int)")
    for number, (name, content, how, wanted) in enumerate(CASES):
        save(f"{number}/{name}", content)
        try:
            db.execute(f"TRUNCATE t; COPY t FROM '{number}' {how}")
            expect(f"TABLE t ORDER BY 1 -- case {number}", wanted)
        except psycopg.Error as error:
            if str(wanted) not in str(error):
                wrong.append(f"case {number} gave {error!a:.200}")

    # A client's mark is dropped too, but a value that begins with that character survives a dump.
    db.execute("TRUNCATE t")
    with db.cursor().copy("COPY t FROM STDIN CSV") as copy:
        for byte in MARK + b'"' + MARK + b'a",1\n':
            copy.write(bytes([byte]))
    for form in ("csv", "text"):
        db.execute(f"COPY t TO 'dump' (FORMAT {form})")
        db.execute(f"TRUNCATE t; COPY t FROM 'dump' (FORMAT {form})")
        expect("TABLE t", [("\ufeffa", 1)])

    for form, good, bad in [("csv", b"a,1\nb\n", b"a;1\n"), ("parquet", parquet({"depot": ["a"], "n": [1]}), parquet({"depot": ["a"], "n": [2**40]}))]:
        load = f"COPY t FROM '{form}' (FORMAT {form}, FILE_LOG {form}_files) WHERE n > 0 {LIMIT}"
        db.execute(f"CREATE TABLE {form}_files (host text, filename text, relname text, bytes bigint, modified_ns bigint, loaded_at timestamptz, storages text)")
        db.execute(f"ALTER TABLE {form}_files SET (file_log_of = t)")
        save(f"{form}/good", good)
        save(f"{form}/bad", bad)
        expect(load, "COPY 1")
        expect(load, "COPY 0")
        expect(f"SELECT filename FROM {form}_files", [(f"{form}/good",)])
        save(f"{form}/bad", good)
        expect(load, "COPY 1")
        expect(load, "COPY 0")

    parcel = uuid.UUID(int=7)
    leaves = [pa.array([datetime(2025, 3, 1)]), pa.array([parcel.bytes], pa.uuid()), pa.array([json.dumps({"kg": 7})], pa.json_())]
    save("nested", parquet({"doc": pa.StructArray.from_arrays(leaves, ["seen", "parcel", "facts"])}, use_deprecated_int96_timestamps=True))
    db.execute("CREATE TABLE nested (id int, doc jsonb)")
    expect("COPY nested (doc) FROM 'nested' (FORMAT parquet)", "COPY 1")
    expect("SELECT doc FROM nested", [({"seen": "2025-03-01T00:00:00+00:00", "parcel": str(parcel), "facts": {"kg": 7}},)])
    expect("COPY t FROM '[[:digit:]]' CSV", "0A000")

    # A folder is passed over for its name alone, whatever its files hold.
    for lake, ends in [("own", b"a,3\n"), ("bare", b"a\n")]:
        for number, content in enumerate([b"", b"", ends, b"b\n", ends, b""]):
            save(f"{lake}/zone={number // 3}/n={number}/a", content)
        db.execute(f"CREATE EXTERNAL TABLE {lake} (LIKE t) LOCATION ('{lake}') FORMAT 'csv'")
        expect(f"SELECT * FROM {lake} WHERE n = 3", [("b", 3)])
    expect("TABLE own", "55000")
    expect("SELECT * FROM own WHERE n = 9", [])
    expect("SELECT * FROM bare WHERE n = 9", [])

    # An entry without storages, as release 0.2 wrote it, cannot show that it is a moved table's.
    db.execute("ALTER TABLE csv_files RESET (file_log_of); ALTER TABLE parquet_files RESET (file_log_of)")
    db.execute("UPDATE csv_files SET storages = NULL; CREATE SCHEMA live; ALTER TABLE t SET SCHEMA live; SET search_path = live")
    expect(f"COPY t FROM 'csv' (FORMAT csv, FILE_LOG csv_files) {LIMIT}", "55000")
    # Nor can one whose rows have since been copied into a new table.
    db.execute("CREATE TABLE rebuilt AS TABLE t; DROP TABLE t")
    expect("COPY rebuilt FROM 'parquet' (FORMAT parquet, FILE_LOG parquet_files)", "55000")
    rig.verdict(bool(wrong), "\n".join(wrong) or "every file gave its rows or its cause")
