"""A store carries out the request that publishes an export's file, and answers it with 400. The statement must give 08007, or leave no file. Needs moto.

Cause: `publish_export` (crates/copy/src/export/mod.rs) believed a refusal without looking at the object.
"""

import rig  # First, so that a missing package is not taken for the bug.
import _bucket

WANTED = {"new.csv": ("08007", [b"new\n"]), "old.csv": ("08007", [b"new\n"]), "folder/": ("58030", []), "untouched.csv": ("58030", [b"older\n"])}
# Every request for this key is refused, so only a listing shows the file.
WANTED["hidden/new.csv"] = ("08007", [b"new\n"])


def serve(request, respond):
    is_refused = "HTTP_X_AMZ_COPY_SOURCE" in request or request["PATH_INFO"] == "/lake/hidden/new.csv"
    if not (is_refused and request["HTTP_USER_AGENT"].startswith("object_store")):
        return _bucket.moto(request, respond)
    if "untouched" not in request["PATH_INFO"]:
        list(_bucket.moto(request, lambda *_: None))
    respond("400 Bad Request", [])
    return []


def contents(prefix):
    keys = [it["Key"] for it in s3.list_objects_v2(Bucket="lake", Prefix=prefix).get("Contents", [])]
    return [s3.get_object(Bucket="lake", Key=key)["Body"].read() for key in keys if "_writing" not in key]


s3 = _bucket.start(serve)
for name in "old.csv", "untouched.csv":
    s3.put_object(Bucket="lake", Key=name, Body=b"older\n")
with rig.Cluster("--bucket", "lake", hosts=3, segments_per_host=1, env=_bucket.AWS) as cluster:
    db = cluster.connect()
    got = {key: (rig.attempt(db, f"COPY (SELECT 'new') TO 's3://lake/{key}' (FORMAT csv)"), contents(key)) for key in WANTED}
    rig.verdict(got != WANTED, f"the exports gave and left {got}")
