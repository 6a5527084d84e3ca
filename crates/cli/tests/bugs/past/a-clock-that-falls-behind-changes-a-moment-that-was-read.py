"""A moment is read. Then the clocks go back, as they do when a leader whose clock is behind takes over, and the next commit is dated before that moment.

Promise: docs/undo.md: a timestamp gives one snapshot, until it is refused as one that the clocks showed twice.
Cause: nothing in the log said that the moment had been read, so a later commit only had to follow the last one.
Control: with CONTROL=1 no clock is set.
"""

import os
import time

import _clocks
import rig


def read_twice(cluster, setback):
    session = cluster.connect()
    session.execute("CREATE TABLE payment AS SELECT 1 AS id")
    (moment,) = session.execute("SELECT clock_timestamp()::text").fetchone()
    count = f"SELECT count(*) FROM payment FOR SYSTEM_TIME AS OF '{moment}'"
    first = rig.attempt(session, count)
    for host in "h0", "h1", "h2":
        cluster.set_clock(host, 0 if "CONTROL" in os.environ else -setback)
    time.sleep(1)
    session.execute("DELETE FROM payment")
    for host in "h0", "h1", "h2":
        cluster.set_clock(host, 0)
    return [first, rig.attempt(session, count)]


seen = []
# Only a setback of over 10 s puts a moment in doubt.
for seconds in 6, 3600:
    with _clocks.Cluster(hosts=3, segments_per_host=1) as cluster:
        seen.append(read_twice(cluster, seconds))
expected = [[[(1,)], [(1,)]], [[(1,)], [(1,)] if "CONTROL" in os.environ else "72000"]]
rig.verdict(seen != expected, f"before and after each setback, the moment gave {seen}")
