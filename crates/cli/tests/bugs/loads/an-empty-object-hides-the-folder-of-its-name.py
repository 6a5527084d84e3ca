"""Some programs mark a folder in a bucket by an empty object of its very name, with no slash. A load of that folder reads only the marker,
and succeeds with no rows. Such a marker further down fails a load of Parquet. Needs moto.
Cause: list_bucket (crates/copy/src/bucket) lists nothing beneath a key that names an object.
"""

import io
import logging
import threading

import rig  # First, so that a missing package is not taken for the bug.
import boto3
import pyarrow as pa
import pyarrow.parquet as pq
from moto.server import DomainDispatcherApplication, create_backend_app
from werkzeug.serving import make_server

ENDPOINT = "http://127.0.0.1:10900"
AWS = {"AWS_ENDPOINT": ENDPOINT, "AWS_ALLOW_HTTP": "true", "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}

logging.getLogger("werkzeug").disabled = True
server = make_server("127.0.0.1", 10900, DomainDispatcherApplication(create_backend_app), threaded=True)
threading.Thread(target=server.serve_forever, daemon=True).start()
s3 = boto3.client("s3", "us-east-1", endpoint_url=ENDPOINT, aws_access_key_id="test", aws_secret_access_key="test")
s3.create_bucket(Bucket="lake")
pq.write_table(pa.table({"id": [1]}), parquet := io.BytesIO())
objects = {"scans": b"", "scans/0.csv": b"1\n2\n", "empty.csv": b"", "both": b"1\n", "both/0.csv": b"1\n2\n"}
objects |= {"shipment/day=2025-03-01": b"", "shipment/day=2025-03-01/part-0.parquet": parquet.getvalue()}
for key, body in objects.items():
    s3.put_object(Bucket="lake", Key=key, Body=body)

with rig.Cluster("--bucket", "lake", hosts=3, segments_per_host=1, env=AWS) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE t (id bigint)")
    loads = [("scans", "csv"), ("shipment", "parquet"), ("empty.csv", "csv"), ("both", "csv")]
    tags = [rig.attempt(db, f"COPY t FROM 's3://lake/{key}' (FORMAT {form})") for key, form in loads]
    rig.verdict(tags != ["COPY 2", "COPY 1", "COPY 0", "COPY 1"], f"the loads gave {tags}")
