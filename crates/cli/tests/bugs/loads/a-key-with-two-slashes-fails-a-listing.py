"""A bucket's key that has `//` in it fails every load whose listing includes it, even if the pattern does not match it. Needs moto.
Cause: the client, object_store, has no path for such a key, and fails the whole page of the listing.
"""

import logging
import threading

import rig  # First, so that a missing package is not taken for the bug.
import boto3
from moto.server import DomainDispatcherApplication, create_backend_app
from werkzeug.serving import make_server

ENDPOINT = "http://127.0.0.1:10900"
AWS = {"AWS_ENDPOINT": ENDPOINT, "AWS_ALLOW_HTTP": "true", "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}

logging.getLogger("werkzeug").disabled = True
server = make_server("127.0.0.1", 10900, DomainDispatcherApplication(create_backend_app), threaded=True)
threading.Thread(target=server.serve_forever, daemon=True).start()
s3 = boto3.client("s3", "us-east-1", endpoint_url=ENDPOINT, aws_access_key_id="test", aws_secret_access_key="test")
s3.create_bucket(Bucket="lake")
for key in "scans/0.csv", "scans/old//notes.txt":
    s3.put_object(Bucket="lake", Key=key, Body=b"1\n")

with rig.Cluster("--bucket", "lake", hosts=3, segments_per_host=1, env=AWS) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE t (id bigint)")
    tag = rig.attempt(db, "COPY t FROM 's3://lake/scans/*.csv' CSV")
    rig.verdict(tag != "COPY 1", f"the load gave {tag}")
