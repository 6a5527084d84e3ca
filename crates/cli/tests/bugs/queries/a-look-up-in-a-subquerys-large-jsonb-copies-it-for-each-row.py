"""A query builds a map once, by `(SELECT jsonb_object_agg(...) ...)`, and looks each row up in it. Its time grows with the rows times the map's size: 200,000 of each take minutes, and under a second in PostgreSQL.
So does a subscript or `cardinality` of a subquery's `array_agg`.

Promise: no query's time grows with the square of its rows where PostgreSQL's does not.
Cause: probably that the join with the subquery's one row copies the value into each row.
Control: the same map is built and read for ten rows in under 20 processor seconds.
"""

import rig

ROWS = 200_000
QUERY = "SELECT count((SELECT jsonb_object_agg(id, id % 7) FROM parcel) ->> id::text) FROM parcel WHERE id <= {}"

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute(f"CREATE TABLE parcel AS SELECT generate_series(1, {ROWS}) AS id")
    if rig.attempt_within(20, cluster, db, QUERY.format(10)) != [(10,)]:
        rig.undecided("the control fails")
    answer = rig.attempt_within(20, cluster, db, QUERY.format(ROWS))
    rig.verdict(answer != [(ROWS,)], f"within 20 processor seconds, all the rows give {answer}")
