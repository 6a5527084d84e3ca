"""Wide files as pyarrow and DuckDB write them failed with 53200, and a bucket's were fetched over thirty times."""

import tempfile
from pathlib import Path

import _bucket
import duckdb
import pyarrow.parquet
import rig

ROWS = 30_000
SHAPES = [(40, "text", "md5((i + {})::text)"), (200, "float8", "i::float8 / 8 + {}")]
sent = []


def counting(request, respond):
    body = b"".join(_bucket.moto(request, respond))
    sent.append(len(body))
    return [body]


s3 = _bucket.start(counting)
wrong = []
with tempfile.TemporaryDirectory() as folder:
    options = "--bucket", "lake", "--load-folder", folder
    with rig.Cluster(*options, hosts=3, segments_per_host=1, env=_bucket.AWS) as cluster:
        db = cluster.connect()
        file = Path(folder, "wide.parquet")
        for width, kind, value in SHAPES:
            values = ", ".join(f"{value.format(c)} AS c{c}" for c in range(width))
            made = duckdb.sql(f"SELECT i, {values}, if(i = 20000, 99999, 1) AS small FROM range({ROWS}) r(i)")
            columns = ", ".join(f"c{c} {kind}" for c in range(width))
            is_right = " AND ".join(f"c{c} = {value.format(c)}" for c in range(0, width, 13))
            for place in "wide.parquet", "s3://lake/wide.parquet":
                if place.startswith("s3"):
                    pyarrow.parquet.write_table(made.to_arrow_table(), file)
                    s3.put_object(Bucket="lake", Key=file.name, Body=file.read_bytes())
                else:
                    made.write_parquet(str(file))
                db.execute(f"DROP TABLE IF EXISTS wide, wide_errors; CREATE TABLE wide (i int, {columns}, small int2)")
                sent.clear()
                seen = [
                    rig.attempt(db, f"COPY wide FROM '{place}' (FORMAT parquet) LOG ERRORS SEGMENT REJECT LIMIT 9"),
                    rig.attempt(db, f"SELECT count(DISTINCT i) FROM wide WHERE {is_right}"),
                    rig.attempt(db, "SELECT linenum, colname, errcode FROM wide_errors"),
                    sum(sent) < 1.5 * file.stat().st_size,
                ]
                if seen != [f"COPY {ROWS - 1}", [(ROWS - 1,)], [(20001, "small", "22003")], True]:
                    wrong.append((width, place, seen))
rig.verdict(wrong, f"these loads went wrong: {wrong}")
