"""The other programs of the tests of external data: pyarrow writes files, DuckDB reads them, and moto is S3.

files.py write FOLDER          writes the inputs
files.py query SQL             prints DuckDB's rows
files.py serve FOLDER          serves the bucket `lake` with the folder's files, prints its address, and waits
files.py fetch ADDRESS FOLDER  copies the bucket to the folder
"""

import gzip
import logging
import sys
from datetime import datetime
from pathlib import Path

BUCKET = "lake"


def write(folder):
    import pyarrow as pa
    import pyarrow.parquet as pq

    def lines(first):
        return "".join(f'{n},"note\n{n * 0x9E3779B97F4A7C15:x}"\n' for n in range(first, first + 150_000)).encode()

    def put(name, data):
        path = Path(folder, name)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(data)

    put("packed/0.csv", lines(0))
    put("packed/1.csv.gz", gzip.compress(lines(150_000), 1) + gzip.compress(lines(300_000), 1))
    put("packed/2.csv.zst", pa.compress(lines(450_000), "zstd", asbytes=True))
    put("packed/_SUCCESS", b"not rows")
    put("cut/1.csv.gz", gzip.compress(lines(0), 1)[:-4])
    put("cut/2.csv.zst", pa.compress(lines(0), "zstd", asbytes=True)[:-1])
    rows = pa.table(
        {
            "id": [1, 2, 3],
            "at": pa.array([datetime(2024, 1, 2, 3, 4, 5, 678901), datetime(9999, 12, 31), None], pa.timestamp("us")),
            "tags": [["a", None], [], None],
            "sizes": [[1, 2], [40000], [3]],
        }
    )
    for path in ["day=2024-01-31/city=S%C3%A3o%2FPaulo", "day=2024-02-01/city=__HIVE_DEFAULT_PARTITION__"]:
        sink = pa.BufferOutputStream()
        pq.write_table(rows, sink, use_deprecated_int96_timestamps=True)
        put(f"spark/{path}/part-0.snappy.parquet", sink.getvalue().to_pybytes())


def query(sql):
    import duckdb

    for row in duckdb.sql(f"SET TimeZone = 'UTC'; SELECT COLUMNS(*)::text FROM ({sql})").fetchall():
        print("|".join(value or "" for value in row))


def client(address):
    import boto3

    return boto3.client("s3", "us-east-1", endpoint_url=address, aws_access_key_id="id", aws_secret_access_key="key")


def serve(folder):
    from moto.server import ThreadedMotoServer

    logging.getLogger("werkzeug").setLevel(logging.ERROR)
    server = ThreadedMotoServer("127.0.0.1", 0, verbose=False)
    server.start()
    address = f"http://127.0.0.1:{server.get_host_and_port()[1]}"
    s3 = client(address)
    s3.create_bucket(Bucket=BUCKET)
    for path in filter(Path.is_file, Path(folder).rglob("*")):
        s3.put_object(Bucket=BUCKET, Key=str(path.relative_to(folder)), Body=path.read_bytes())
    print(address, flush=True)
    sys.stdin.read()


def fetch(address, folder):
    s3 = client(address)
    for found in s3.list_objects_v2(Bucket=BUCKET)["Contents"]:
        path = Path(folder, found["Key"])
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(s3.get_object(Bucket=BUCKET, Key=found["Key"])["Body"].read())


if __name__ == "__main__":
    {"write": write, "query": query, "serve": serve, "fetch": fetch}[sys.argv[1]](*sys.argv[2:])
