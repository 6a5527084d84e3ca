"""A standby is killed again and again, and each time is back at once. From its third death it should turn clients away for a while.

The others asked after it only once a second. Until then it let clients in and counted as healthy, and then it ended their sessions with 57P01.
"""

import time

import psycopg

import rig


def standby_process():
    deadline = time.monotonic() + 60
    while not (found := cluster.processes(host=standby, role="standby")):
        assert time.monotonic() < deadline, "the standby does not come back"
    return found


def first_sessions():
    """Those that it lets in, out of the first twenty that it answers."""
    sessions, refused, deadline = [], 0, time.monotonic() + 60
    while len(sessions) + refused < 20:
        assert time.monotonic() < deadline, "the standby neither takes nor refuses clients"
        try:
            sessions.append(cluster.connect(on=standby))
        except psycopg.OperationalError as error:
            refused += "is failing" in str(error)
        time.sleep(0.02)
    return sessions


with rig.Cluster(segments_per_host=1) as cluster:
    standby, ended = cluster.processes(role="standby")[0]["host"], []
    for death in range(4):
        cluster.signal(standby_process())
        time.sleep(0.05)
        sessions = first_sessions()
        time.sleep(3)
        ended.append((sum(rig.attempt(session, "SELECT 1") == "57P01" for session in sessions), len(sessions)))
    rig.verdict(any(count for count, _ in ended), "after each death it ended " + ", ".join(f"{a} of the {b} that it let in" for a, b in ended))
