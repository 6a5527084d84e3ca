"""An export to a folder of a bucket gives up on a copy that the store makes later, and cannot remove that copy's draft. The statement should give 08007.
Instead it gives 58030, which means that nothing was published, so running it again doubles the rows. Needs moto.
Cause: `publish_export` (crates/copy/src/export/mod.rs) relied on the removal of the drafts to stop a late copy, but ignored its failure.
"""

import logging
import threading

import rig  # First, so that a missing package is not taken for the bug.
import boto3
from moto.server import DomainDispatcherApplication, create_backend_app
from werkzeug.serving import make_server

ENDPOINT = "http://127.0.0.1:10900"
AWS = {"AWS_ENDPOINT": ENDPOINT, "AWS_ALLOW_HTTP": "true", "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}

late_copy = {}
moto = DomainDispatcherApplication(create_backend_app)


def serve(request, respond):
    if "HTTP_X_AMZ_COPY_SOURCE" in request and request["HTTP_USER_AGENT"].startswith("object_store"):
        late_copy.update(CopySource=request["HTTP_X_AMZ_COPY_SOURCE"], Key=request["PATH_INFO"].removeprefix("/lake/"))
        respond("504 Gateway Timeout", [])
    elif late_copy and "_writing" in request["QUERY_STRING"]:
        respond("400 Bad Request", [])  # The store's client would itself repeat a 500.
    else:
        return moto(request, respond)
    return []


logging.getLogger("werkzeug").disabled = True
threading.Thread(target=make_server("127.0.0.1", 10900, serve, threaded=True).serve_forever, daemon=True).start()
s3 = boto3.client("s3", "us-east-1", endpoint_url=ENDPOINT, aws_access_key_id="test", aws_secret_access_key="test")
s3.create_bucket(Bucket="lake")

with rig.Cluster("--bucket", "lake", hosts=3, segments_per_host=1, env=AWS) as cluster:
    db = cluster.connect()
    db.execute("CREATE WRITABLE EXTERNAL TABLE outgoing (id int) LOCATION ('s3://lake/out/') FORMAT 'csv'")
    outcome = rig.attempt(db, "INSERT INTO outgoing VALUES (1)")
    if not late_copy:
        rig.undecided(f"the export gave {outcome}, and asked for no copy")
    s3.copy_object(Bucket="lake", **late_copy)
    rig.verdict(outcome != "08007", f"the export gave {outcome}, and then {late_copy['Key']} appeared")
