"""A cancel that comes while a query string is parsed, or between two of its statements, is forgotten, and the rest runs on.
Here the session is held between two statements by a client that does not read their warnings.
Cause: each statement began by discarding any cancel that was pending, as is right only when a client's message begins.
"""

import select

import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    connection = cluster.connect()
    connection.pgconn.send_query(b"ABORT;" * 150_000 + b"SELECT pg_sleep(20)")
    while connection.pgconn.flush():
        select.select([], [connection.fileno()], [])
    select.select([connection.fileno()], [], [])
    connection.cancel()
    while result := connection.pgconn.get_result():
        state = result.error_field(ord("C"))
rig.verdict(state != b"57014", f"the cancelled string ended with {state}")
