"""Ann has a report queued. If Bob sent the same report, he took no place in the queue, and so waited for hers, behind her whole backlog.

Promise: docs/sharing.md, "The role with the fewest running queries goes first". Control: a twin of Ann's own does wait for her first.
"""

from concurrent.futures import ThreadPoolExecutor

import rig
from harness.processes import wait_for

SLEEP = "SELECT pg_sleep(600 * id) FROM event WHERE id = 1"
REPORT = "SELECT count(*) FROM event"
STEPS = [("ann", SLEEP, "running"), ("ann", REPORT, "queued"), ("ann", REPORT, "queued"), ("bob", REPORT, "queued")]
WAITED = "SELECT usename::text, plan LIKE 'Reused:%%' FROM gp_query_history WHERE query = %s ORDER BY 1, 2"


def await_state(session, state):
    shown = "SELECT query_state FROM pg_stat_activity WHERE pid = %s"
    if not wait_for(lambda: owner.execute(shown, [session.info.backend_pid]).fetchone() == (state,), 60):
        rig.undecided(f"a query is not {state}")


with ThreadPoolExecutor(len(STEPS)) as pool, rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    owner = cluster.connect(on="h0")
    owner.execute("CREATE TABLE event AS SELECT generate_series(1, 100) AS id; CREATE RESOURCE GROUP narrow WITH (concurrency=1)")
    owner.execute("CREATE ROLE ann LOGIN RESOURCE GROUP narrow; CREATE ROLE bob LOGIN RESOURCE GROUP narrow; GRANT SELECT ON event TO ann, bob")
    sessions = []
    for role, sql, state in STEPS:
        sessions.append(cluster.connect(user=role, on="h0"))
        pool.submit(rig.attempt, sessions[-1], sql)
        await_state(sessions[-1], state)
    sessions[0].cancel()
    runs = wait_for(lambda: rows if len(rows := owner.execute(WAITED, [REPORT]).fetchall()) == 3 else None, 60)
    if not runs or runs[:2] != [("ann", False), ("ann", True)]:
        rig.undecided(f"Ann's twins did not share a run: {runs}")
    rig.verdict(runs[2][1], f"these waited for another's run: {runs}")
