"""The store plainly refuses the request that publishes an export of one file, or the file's name is no valid key. Nothing has happened, so the
statement should give the cause's own code. Instead it gives 08007. That is right only if the refused request had been sent before. Needs moto.
Cause: `publish_export` (crates/copy/src/export/mod.rs) took every failure in a bucket for one whose answer may have been lost.
"""

import logging
import threading

import rig  # First, so that a missing package is not taken for the bug.
import boto3
from moto.server import DomainDispatcherApplication, create_backend_app
from werkzeug.serving import make_server

ENDPOINT = "http://127.0.0.1:10900"
AWS = {"AWS_ENDPOINT": ENDPOINT, "AWS_ALLOW_HTTP": "true", "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}
WANTED = {"denied": "42501", "too-large": "58030", "in\tvalid": "22023", "denied-when-repeated": "08007", "sound": "COPY 1"}

refusals = {"/lake/denied": "403 Forbidden", "/lake/too-large": "400 Bad Request"}
moto = DomainDispatcherApplication(create_backend_app)


def serve(request, respond):
    path = request["PATH_INFO"]
    if path in refusals:
        respond(refusals[path], [])
        return []
    if path == "/lake/denied-when-repeated":
        list(moto(request, lambda *_: None))
        refusals[path] = "403 Forbidden"
        respond("504 Gateway Timeout", [])
        return []
    return moto(request, respond)


logging.getLogger("werkzeug").disabled = True
threading.Thread(target=make_server("127.0.0.1", 10900, serve, threaded=True).serve_forever, daemon=True).start()
boto3.client("s3", "us-east-1", endpoint_url=ENDPOINT, aws_access_key_id="test", aws_secret_access_key="test").create_bucket(Bucket="lake")

with rig.Cluster("--bucket", "lake", hosts=3, segments_per_host=1, env=AWS) as cluster:
    db = cluster.connect()
    got = {key: rig.attempt(db, f"COPY (SELECT 'new') TO 's3://lake/{key}' (FORMAT csv)") for key in WANTED}
    rig.verdict(got != WANTED, f"the exports gave {got}")
