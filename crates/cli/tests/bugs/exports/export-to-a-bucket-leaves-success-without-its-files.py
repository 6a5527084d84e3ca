"""An export to a folder of a bucket gives up on the request that puts `_SUCCESS`, which the store carries out later. The statement should give 08007 and
leave its files. Instead it removes them, so that a reader takes the empty folder for a complete export. An outright refusal should leave nothing. Needs moto.
Cause: `publish_export` (crates/copy/src/export/mod.rs) took the removal of `_SUCCESS` for the end of that request.
"""

import logging
import threading

import rig  # First, so that a missing package is not taken for the bug.
import boto3
from moto.server import DomainDispatcherApplication, create_backend_app
from werkzeug.serving import make_server

ENDPOINT = "http://127.0.0.1:10900"
AWS = {"AWS_ENDPOINT": ENDPOINT, "AWS_ALLOW_HTTP": "true", "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}
FAILURES = {"/lake/late/_SUCCESS": "504 Gateway Timeout", "/lake/denied/_SUCCESS": "403 Forbidden"}
WANTED = {"late": ("08007", ["_SUCCESS", "part"]), "denied": ("42501", []), "sound": ("COPY 1", ["_SUCCESS", "part"])}

moto = DomainDispatcherApplication(create_backend_app)


def serve(request, respond):
    if request["REQUEST_METHOD"] == "PUT" and request["PATH_INFO"] in FAILURES and request["HTTP_USER_AGENT"].startswith("object_store"):
        respond(FAILURES[request["PATH_INFO"]], [])
        return []
    return moto(request, respond)


def files_in(folder):
    return [it["Key"].split("/")[1].split("-")[0] for it in s3.list_objects_v2(Bucket="lake", Prefix=f"{folder}/").get("Contents", [])]


logging.getLogger("werkzeug").disabled = True
threading.Thread(target=make_server("127.0.0.1", 10900, serve, threaded=True).serve_forever, daemon=True).start()
s3 = boto3.client("s3", "us-east-1", endpoint_url=ENDPOINT, aws_access_key_id="test", aws_secret_access_key="test")
s3.create_bucket(Bucket="lake")

with rig.Cluster("--bucket", "lake", hosts=3, segments_per_host=1, env=AWS) as cluster:
    db = cluster.connect()
    outcomes = {folder: rig.attempt(db, f"COPY (SELECT 1) TO 's3://lake/{folder}/' (FORMAT csv)") for folder in WANTED}
    s3.put_object(Bucket="lake", Key="late/_SUCCESS")
    # Drafts are removed after the statement has been answered.
    got = {folder: (outcome, [it for it in files_in(folder) if it not in ("_writing", "_publishing")]) for folder, outcome in outcomes.items()}
    rig.verdict(got != WANTED, f"the exports gave and left {got}")
