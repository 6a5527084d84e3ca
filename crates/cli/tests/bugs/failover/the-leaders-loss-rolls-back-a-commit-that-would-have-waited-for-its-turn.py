"""Two transactions on the standbys have changed different rows of one table, one of them so many that it takes its turn to commit alone.

The leader dies while one has prepared and the other waits for its turn. Both must commit. The one that the new leader came to second got 40001.
"""

from concurrent.futures import ThreadPoolExecutor

import rig

points = rig.PausePoints()


def await_waiters(connection, count):
    if not rig.processes.wait_for(lambda: connection.execute("SELECT count(*) FROM pg_locks WHERE NOT granted").fetchone()[0] == count, 60, every=0.1):
        rig.undecided(f"there never were {count} waits for locks")


with rig.Cluster(segments_per_host=1, env=points.env) as cluster, ThreadPoolExecutor() as pool:
    cluster.heal()
    hosts = [process["host"] for process in cluster.processes(role="standby")]
    leader = cluster.processes(role="coordinator")
    waiting, large, small, watcher = (cluster.connect(on=host) for host in hosts * 2)
    large.execute("CREATE TABLE ledger AS SELECT generate_series(0, 30000) AS id, 0 AS amount")
    for connection, row in ((small, 0), (waiting, 1), (large, 30000)):
        connection.execute(f"BEGIN; UPDATE ledger SET amount = 1 WHERE id = {row}")
    # Beside another large UPDATE that waits for it, a large one goes on with its rows unlocked.
    third = pool.submit(rig.attempt, waiting, "UPDATE ledger SET amount = 2 WHERE id BETWEEN 1 AND 14999")
    await_waiters(watcher, 1)
    large.execute("UPDATE ledger SET amount = 2 WHERE id >= 15000")
    with points.holding("commit") as await_arrival:
        first = pool.submit(rig.attempt, large, "COMMIT")
        await_arrival()
        second = pool.submit(rig.attempt, small, "COMMIT")
        await_waiters(watcher, 2)
        cluster.signal(leader)
    outcomes = [first.result(), second.result(), third.result(), rig.attempt(waiting, "COMMIT")]
    total = rig.attempt(watcher, "SELECT count(*), sum(amount)::int FROM ledger")
    rig.verdict(outcomes != ["COMMIT", "COMMIT", "UPDATE 14999", "COMMIT"] or total != [(30001, 60001)], f"the statements gave {outcomes}, and left {total}")
