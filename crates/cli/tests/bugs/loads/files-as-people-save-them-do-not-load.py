"""Nanoseconds, structs, Brotli, JSON lines, CSV under `day=` folders and files that lack a column were refused. Every folder was
listed whatever the filter, an average or a large object could not be exported, and a bucket's outage was called a failed disk.
"""

import datetime
import decimal
import io
import json
import tempfile
import urllib.parse
from pathlib import Path

import _bucket
import psycopg
import pyarrow as pa
import pyarrow.parquet
import rig

requests = []
refusals = {}


def store(request, respond):
    requests.append(urllib.parse.unquote(f"{request['PATH_INFO']}?{request['QUERY_STRING']}"))
    for header, status in refusals.items():
        if header in request:
            respond(status, [("Content-Length", "0")])
            return []
    return _bucket.moto(request, respond)


def save(name, data):
    """Puts a file in the load folder, and in the bucket."""
    if isinstance(data, dict):
        file = io.BytesIO()
        pyarrow.parquet.write_table(pa.table(data), file, compression="brotli")
        data = file.getvalue()
    data = data.encode() if isinstance(data, str) else data
    Path(folder, name).parent.mkdir(parents=True, exist_ok=True)
    Path(folder, name).write_bytes(data)
    s3.put_object(Bucket="lake", Key=name, Body=data)


def expect(what, seen, wanted):
    if seen != wanted:
        wrong.append(f"{what} gave {seen}, not {wanted}")


def load(columns, source, wanted):
    db.execute(f"DROP TABLE IF EXISTS t; CREATE TABLE t ({columns})")
    outcome = rig.attempt(db, f"COPY t FROM {source}")
    cells = ", ".join(f"coalesce({column.split()[0]}::text, '-')" for column in columns.split(", "))
    rows = [row for (row,) in db.execute(f"SELECT concat_ws('|', {cells}) FROM t ORDER BY 1")]
    expect(source, rows if rows or outcome.startswith("COPY") else outcome, wanted)


def parquet_types():
    nanoseconds = [1_499, 1_500, 2_500, 2_501]
    save("ns", {"at": pa.array([-n for n in nanoseconds], pa.timestamp("ns")), "t": pa.array(nanoseconds, pa.time64("ns"))})
    rounded = [f"1969-12-31 23:59:59.99999{10 - n}|00:00:00.00000{n}" for n in (3, 2, 2, 1)]
    load("at timestamp, t time", "'ns' (FORMAT parquet)", rounded)
    stop = {"on": datetime.date(2025, 3, 1), "fee": decimal.Decimal("1.50"), "legs": [[1], None], 'a"b': "é\n"}
    tags = pa.array([[(1, float("nan"))], []], pa.map_(pa.int32(), pa.float64()))
    save("nested", {"id": [1, 2], "stop": [stop, None], "tags": tags})
    first = r'1|{"on": "2025-03-01", "a\"b": "é\n", "fee": 1.50, "legs": [[1], null]}|{"1": "NaN"}'
    load("id int, stop jsonb, tags jsonb", "'nested' (FORMAT parquet)", [first, "2|-|{}"])
    load("stop int", "'nested' (FORMAT parquet)", "42804")
    load("id int, note text", "'nested' (FORMAT parquet)", "42703")
    load("id int, note text", "'nested' (FORMAT parquet) FILL MISSING FIELDS", ["1|-", "2|-"])


def text_formats():
    save("a.jsonl", '\ufeff{"id": 1, "Tags": ["a\\"", null], "doc": {"k": 1.50}, "x": 0}\r\n\r\n{"doc": "s", "id": "2"}')
    load("id int, tags text[], doc jsonb", "'a.jsonl' (FORMAT json)", [r'1|{"a\"",NULL}|{"k": 1.50}', '2|-|"s"'])
    save("bad.jsonl", '{"id": 1}\n{"id": \n[2]\n{"id": "x"}\n')
    load("id int", "'bad.jsonl' (FORMAT json)", "22P02")
    load("id int", "'bad.jsonl' (FORMAT json) SEGMENT REJECT LIMIT 9", ["1"])
    save("h.csv", '\ufeff"id",name\r\n1,a\r\n,b\r\n3,c\r\n')
    load("id int NOT NULL, name text", "'h.csv' (FORMAT csv, HEADER MATCH) WHERE id > 1", ["3|c"])
    load("name text, id text", "'h.csv' (FORMAT csv, HEADER MATCH)", "22P04")
    load("id int, name text", "'h.csv' (FORMAT csv, HEADER) WHERE id IN (SELECT 1)", "0A000")
    save("scans/day=2025-03-01/0.csv", '1,"a,"\n')
    save("scans/day=__HIVE_DEFAULT_PARTITION__/0.csv", "2,b\n")
    save("scans/day=2025-03-03/0.csv", "3,2025-03-03,c\n")
    load("id int, day date, name text", "'scans' CSV", ["1|2025-03-01|a,", "2|-|b", "3|2025-03-03|c"])
    save("scans/day=2025-03-04/0.csv", "4,2025-03-04,d\n5,2025-03-04\n")
    load("id int, day date, name text", "'scans' CSV", "22P04")


def skipped_folders():
    for kind, rows in {"parquet": {"id": [7]}, "csv": "7\n", "json": '{"id": 7}'}.items():
        save(f"{kind}/year=2025/month=3/0", rows)
        save(f"{kind}/year=2025/month=2/0", b"\xff damaged")
        save(f"{kind}/year=2024/month=3/0", b"\xff damaged")
        for place in kind, f"s3://lake/{kind}":
            db.execute(f"CREATE EXTERNAL TABLE e (year int, id int, month int) LOCATION ('{place}') FORMAT '{kind}'")
            requests.clear()
            expect(place, rig.attempt(db, "SELECT * FROM e WHERE year > 2024 AND month IN (3, 4)"), [(2025, 7, 3)])
            expect(place, rig.attempt(db, "SELECT count(*) FROM e WHERE year = 2026"), [(0,)])
            expect(place, [request for request in requests if "2024" in request or "month=2" in request], [])
            both = "SELECT id FROM e WHERE year = 2026 UNION ALL SELECT id FROM e"
            expect(both, rig.attempt(db, both)[:2], "22")
            db.execute("SET ledgerline.disabled_rules = 'partition_pruning'")
            expect("switched off", rig.attempt(db, "SELECT id FROM e WHERE year = 2026")[:2], "22")
            db.execute("RESET ledgerline.disabled_rules; DROP TABLE e")
    requests.clear()
    load("id int", "'s3://lake/csv/year=*5/month=[3-9]' CSV", ["7"])
    expect("a pattern", [request for request in requests if "2024" in request or "month=2" in request], [])
    # A file's own column must agree with its folder's.
    save("own/n=1/0", {"n": [2]})
    save("own/n=2/0", {"n": [1]})
    db.execute("CREATE EXTERNAL TABLE own (n int) LOCATION ('own') FORMAT 'parquet'")
    expect("own", rig.attempt(db, "SELECT n FROM own WHERE n = 2"), "55000")
    # Where only some files have it, either they agree with their folders or the table cannot be read whole.
    for case, (own, outcome) in enumerate([((0, 2, 3), [(6,)]), ((1, 2, 0), [(6,)]), ((0, 1, 3), "55000"), ((2, 0, 3), "55000")]):
        for kind in "parquet", "csv", "json":
            for folder, n in enumerate(own, 1):
                row = {"id": 7, "n": n} if n else {"id": 7}
                texts = {"csv": ",".join(map(str, row.values())) + "\n", "json": json.dumps(row)}
                save(f"mixed{case}{kind}/n={folder}/0", texts.get(kind, {name: [value] for name, value in row.items()}))
            db.execute(f"CREATE EXTERNAL TABLE mixed{case}{kind} (id int, n int) LOCATION ('mixed{case}{kind}') FORMAT '{kind}'")
            expect(f"{kind} {own}", rig.attempt(db, f"SELECT sum(n) FROM mixed{case}{kind}")[:5], outcome)


def exports_and_outages():
    db.execute("COPY (SELECT avg(n) AS mean FROM (VALUES (0), (1), (1)) v(n)) TO 'mean' (FORMAT parquet)")
    load("mean numeric", "'mean' (FORMAT parquet)", ["0.666666666666666667"])
    refusals["HTTP_X_AMZ_COPY_SOURCE"] = "400 The copy source is larger than the maximum allowable size"
    large = "COPY (SELECT repeat('x', 9999) FROM generate_series(1, 900)) TO 's3://lake/large.txt'"
    expect(large, rig.attempt(db, large), "COPY 900")
    expect(large, s3.get_object(Bucket="lake", Key="large.txt")["Body"].read() == (b"x" * 9999 + b"\n") * 900, True)
    refusals["HTTP_RANGE"] = "400 Out of order"
    try:
        # A load that follows unmirrored writes is not tried again, so it fails at once.
        db.execute("SET ledgerline.mirror_statements = off")
        db.execute("INSERT INTO t VALUES (1); COPY t FROM 's3://lake/large.txt'")
        wrong.append("a load succeeded without its bucket")
    except psycopg.Error as error:
        expect("an outage", (error.sqlstate, error.diag.message_primary), ("58030", 'could not access "s3://lake/large.txt"'))


s3 = _bucket.start(store)
wrong = []
with tempfile.TemporaryDirectory() as folder:
    options = "--bucket", "lake", "--load-folder", folder
    with rig.Cluster(*options, hosts=3, segments_per_host=1, env=_bucket.AWS) as cluster:
        db = cluster.connect()
        parquet_types()
        text_formats()
        skipped_folders()
        exports_and_outages()
rig.verdict(wrong, "\n".join(wrong) or "every file loads")
