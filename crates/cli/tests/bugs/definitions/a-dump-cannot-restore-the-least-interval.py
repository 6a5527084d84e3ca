"""The least time that an interval can hold is written as `-2562047788:00:54.775808`, which was not read again. So its table's dump
could not be restored. PostgreSQL 15 fails there too.

Promise: docs/greenplum.md: "`pg_dump` and `pg_restore` work, in every format".
Cause: the time was read without its sign, and then negated. So was every field under the IntervalStyle `sql_standard`.
"""

import rig

LEAST = [f"interval '-{most} {unit}' - interval '1 {unit}'" for most, unit in [(2**31 - 1, "month"), (2**31 - 1, "day"), (2**63 - 1, "us")]]

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    seen = []
    for style in "postgres", "sql_standard":
        db.execute(f"SET IntervalStyle = {style}")
        seen += [rig.attempt(db, f"SELECT v::text::interval = v FROM (SELECT {least}) t (v)") for least in LEAST]
    rig.verdict(any(it != [(True,)] for it in seen), f"whether each was read as it was written: {seen}")
