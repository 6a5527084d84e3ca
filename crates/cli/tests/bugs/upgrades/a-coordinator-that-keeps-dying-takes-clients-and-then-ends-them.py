"""A standby, and in another cluster the leader, is killed again and again, and each time is back at once. From its third death it should turn clients away for a while.

The others asked after it only once a second. Until then it let clients in and counted as healthy, and then it ended their sessions with 57P01.
"""

import time

import psycopg

import rig

ROLES = ["standby", "coordinator"]
TRIES = 20


def coordinator():
    deadline = time.monotonic() + 60
    while not (found := [it for it in cluster.processes(host=host) if it["role"] in ROLES]):
        assert time.monotonic() < deadline, "the coordinator does not come back"
    return found


def first_sessions():
    """Those that it lets in, out of the first that it answers."""
    sessions, refused, deadline = [], 0, time.monotonic() + 60
    while len(sessions) + refused < TRIES:
        assert time.monotonic() < deadline, "the coordinator neither takes nor refuses clients"
        try:
            sessions.append(cluster.connect(on=host))
        except psycopg.OperationalError as error:
            refused += "is failing" in str(error)
        time.sleep(0.02)
    return sessions


is_shown, seen = False, []
for role in ROLES:
    with rig.Cluster(segments_per_host=1) as cluster:
        cluster.connect().execute("CREATE TABLE t (id int)")
        host = cluster.processes(role=role)[0]["host"]
        for death in range(4):
            cluster.signal(coordinator())
            time.sleep(0.05)
            sessions = first_sessions()
            time.sleep(3)
            ended = sum(rig.attempt(session, "SELECT 1") == "57P01" for session in sessions)
            is_shown |= ended > 0
            seen.append(f"{ended} of {len(sessions)}")
        is_shown |= len(sessions) == TRIES
rig.verdict(is_shown, f"of the sessions that it let in after each death, it ended {', '.join(seen)}")
