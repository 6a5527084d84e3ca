"""A query prunes every folder of an export in a bucket but one, which is gone. It must give 55000 while the export has other files, and its rows once it has none.

Promise: docs/external-data.md: a reader of any folder of an export gets all of its rows there, none, or an error. Needs moto.
"""

import rig  # First, so that a missing package is not taken for the bug.
import _bucket

s3 = _bucket.start()
with rig.Cluster("--bucket", "lake", hosts=3, segments_per_host=1, env=_bucket.AWS) as cluster:
    db = cluster.connect()
    db.execute("COPY (SELECT id, id % 2 AS day FROM generate_series(1, 4) id) TO 's3://lake/out/' (FORMAT csv, PARTITION_BY (day))")
    db.execute("CREATE EXTERNAL TABLE scan (id int, day int) LOCATION ('s3://lake/out') FORMAT 'csv'")
    seen = []
    for day in 1, 0:
        for old in s3.list_objects_v2(Bucket="lake", Prefix=f"out/day={day}/")["Contents"]:
            s3.delete_object(Bucket="lake", Key=old["Key"])
        s3.put_object(Bucket="lake", Key=f"out/day={day}/new.csv", Body=f"{day + 10}\n".encode())
        seen.append(rig.attempt(db, "SELECT * FROM scan WHERE day = 1"))
    rig.verdict(seen != ["55000", [(11, 1)]], f"with one folder replaced, and then both, the query gave {seen}")
