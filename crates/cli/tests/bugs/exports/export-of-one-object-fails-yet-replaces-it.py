"""An export of one file to a bucket replaces the object, but every answer to that request is lost. The statement should give 08007.
Instead it gives 58030, which means that nothing was published, although the old object is gone. Needs moto.
Cause: `publish_export` (crates/copy/src/export/mod.rs) took a draft that was still there as proof, and a bucket's draft always is.
"""

import logging
import threading

import rig  # First, so that a missing package is not taken for the bug.
import boto3
from moto.server import DomainDispatcherApplication, create_backend_app
from werkzeug.serving import make_server

ENDPOINT = "http://127.0.0.1:10900"
AWS = {"AWS_ENDPOINT": ENDPOINT, "AWS_ALLOW_HTTP": "true", "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}

moto = DomainDispatcherApplication(create_backend_app)


def serve(request, respond):
    if "HTTP_X_AMZ_COPY_SOURCE" not in request:
        return moto(request, respond)
    list(moto(request, lambda *_: None))
    respond("504 Gateway Timeout", [])
    return []


logging.getLogger("werkzeug").disabled = True
threading.Thread(target=make_server("127.0.0.1", 10900, serve, threaded=True).serve_forever, daemon=True).start()
s3 = boto3.client("s3", "us-east-1", endpoint_url=ENDPOINT, aws_access_key_id="test", aws_secret_access_key="test")
s3.create_bucket(Bucket="lake")
s3.put_object(Bucket="lake", Key="rates.csv", Body=b"old\n")

with rig.Cluster("--bucket", "lake", hosts=3, segments_per_host=1, env=AWS) as cluster:
    outcome = rig.attempt(cluster.connect(), "COPY (SELECT 'new') TO 's3://lake/rates.csv' (FORMAT csv)")
    content = s3.get_object(Bucket="lake", Key="rates.csv")["Body"].read()
    if content != b"new\n":
        rig.undecided(f"the export gave {outcome}, and did not reach the object")
    rig.verdict(outcome not in ("COPY 1", "08007"), f"the export gave {outcome}, and the object holds {content}")
