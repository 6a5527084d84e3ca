"""Ann has a report queued behind a backlog. Bob's turn comes before hers, but if he sent the same report, he waited for her whole backlog.

Promise: docs/sharing.md, "The role with the fewest running queries goes first". Control: a report of Bob's that differs by one constant.
"""

from concurrent.futures import ThreadPoolExecutor, wait

import rig
from harness.processes import wait_for

SLEEP = "SELECT pg_sleep(600 * id) FROM event WHERE id = 1"
REPORT = "SELECT count(*) FROM event WHERE id <> %d"


def state_of(session):
    return owner.execute("SELECT query_state FROM pg_stat_activity WHERE pid = %s", [session.info.backend_pid]).fetchone()[0]


def await_state(session, state):
    if not wait_for(lambda: state_of(session) == state, 60):
        rig.undecided(f"a query is {state_of(session)}, and not {state}")


def bob_passes_the_backlog(anns_constant, bobs_constant):
    steps = [("ann", SLEEP, "running")] * 2 + [("ann", SLEEP, "queued"), ("ann", REPORT % anns_constant, "queued"), ("bob", REPORT % bobs_constant, "queued")]
    sessions, outcomes = [], []
    with ThreadPoolExecutor(len(steps)) as pool:
        try:
            for role, sql, state in steps:
                sessions.append(cluster.connect(user=role, on="h0"))
                outcomes.append(pool.submit(rig.attempt, sessions[-1], sql))
                await_state(sessions[-1], state)
            sessions[0].cancel()
            # Ann's backlog takes the free place, after Bob if he has his turn.
            await_state(sessions[2], "running")
            return not wait(outcomes[-1:], timeout=30).not_done and outcomes[-1].result() == [(100,)]
        finally:
            for session in sessions:
                session.cancel()


with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    owner = cluster.connect(on="h0")
    owner.execute("CREATE TABLE event AS SELECT generate_series(1, 100) AS id; CREATE RESOURCE GROUP narrow WITH (concurrency=2)")
    owner.execute("CREATE ROLE ann LOGIN RESOURCE GROUP narrow; CREATE ROLE bob LOGIN RESOURCE GROUP narrow; GRANT SELECT ON event TO ann, bob")
    if not bob_passes_the_backlog(-1, -2):
        rig.undecided("a report of Bob's own waits too")
    rig.verdict(not bob_passes_the_backlog(-3, -3), "Bob sent the report that Ann had queued")
