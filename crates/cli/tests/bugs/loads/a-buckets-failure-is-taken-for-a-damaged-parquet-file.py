"""The store fails once, or denies access, or the object is replaced, after a Parquet file's footer has been read. The load should be run again, or give
42501 or 55000, as for text. Instead it says that the file is malformed (22P04), so a loader would set a good file aside. Needs pyarrow and moto.
Cause: `Pages::get_read` (crates/copy/src/parquet/pages.rs), through which the decoder reads each page's header, did not keep the real error.
"""

import io
import logging
import threading

import rig  # First, so that a missing package is not taken for the bug.
import boto3
import pyarrow
import pyarrow.parquet
from moto.server import DomainDispatcherApplication, create_backend_app
from werkzeug.serving import make_server

ENDPOINT = "http://127.0.0.1:10900"
AWS = {"AWS_ENDPOINT": ENDPOINT, "AWS_ALLOW_HTTP": "true", "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}
FIRST_PAGE = "bytes=4-"
WANTED = {"flaky": "COPY 3", "denied": "42501", "replaced": "55000", "damaged": "22P04", "sound": "COPY 3"}

refusals = {"/lake/flaky": "400 Bad Request", "/lake/denied": "403 Forbidden"}  # The store's client would itself repeat a 500.
moto = DomainDispatcherApplication(create_backend_app)


def parquet(*ids):
    pyarrow.parquet.write_table(pyarrow.table({"id": ids}), out := io.BytesIO())
    return out.getvalue()


def serve(request, respond):
    if request.get("HTTP_RANGE", "").startswith(FIRST_PAGE):
        if refusal := refusals.pop(request["PATH_INFO"], None):
            respond(refusal, [])
            return []
        if request["PATH_INFO"] == "/lake/replaced":
            s3.put_object(Bucket="lake", Key="replaced", Body=parquet(4, 5, 6))
    return moto(request, respond)


logging.getLogger("werkzeug").disabled = True
threading.Thread(target=make_server("127.0.0.1", 10900, serve, threaded=True).serve_forever, daemon=True).start()
s3 = boto3.client("s3", "us-east-1", endpoint_url=ENDPOINT, aws_access_key_id="test", aws_secret_access_key="test")
s3.create_bucket(Bucket="lake")
sound = parquet(1, 2, 3)
for key in WANTED:
    s3.put_object(Bucket="lake", Key=key, Body=sound[:4] + b"\xff" * 16 + sound[20:] if key == "damaged" else sound)

with rig.Cluster("--bucket", "lake", hosts=3, segments_per_host=1, env=AWS) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE t (id bigint)")
    got = {key: rig.attempt(db, f"COPY t FROM 's3://lake/{key}' (FORMAT parquet)") for key in WANTED}
    rig.verdict(got != WANTED, f"the loads gave {got}")
