"""Rows that are stamped with clock_timestamp() on a host whose clock is an hour off get times at which they did not exist.

Promise: docs/undo.md: a clock that is over a second off gives way to the other hosts'.
Cause: only coordinators corrected their clocks.
Control: the other hosts' rows have the right time.
"""

import _clocks
import rig

with _clocks.Cluster(hosts=4, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE event AS SELECT generate_series(1, 100) AS id, now() AS at DISTRIBUTED BY (id)")
    wrong = {}
    for ahead in 3600, -3600:
        cluster.set_clock("h3", ahead)
        db.execute("UPDATE event SET at = clock_timestamp()")
        wrong[ahead] = rig.attempt(db, "SELECT DISTINCT gp_segment_id FROM event WHERE abs(extract(epoch FROM at - now())) > 1800")
    rig.verdict(any(wrong.values()), f"the segments with wrong times: {wrong}")
