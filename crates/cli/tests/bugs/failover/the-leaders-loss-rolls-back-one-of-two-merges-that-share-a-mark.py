"""Two transactions on the standbys have each inserted into one table by MERGE, going by different columns, and one waits for a row of the other's.

So they hold one mark in conflicting modes. The leader dies, and both must commit. One got 40001.
"""

from concurrent.futures import ThreadPoolExecutor

import rig

MERGE = "MERGE INTO item t USING (VALUES ({value})) s(x) ON t.{column} = s.x WHEN NOT MATCHED THEN INSERT VALUES (s.x, s.x)"

with rig.Cluster(segments_per_host=1) as cluster, ThreadPoolExecutor() as pool:
    cluster.heal()
    first, second = (cluster.connect(on=process["host"]) for process in cluster.processes(role="standby"))
    first.execute("CREATE TABLE batch AS SELECT 0 AS runs; CREATE TABLE item (id int, code int)")
    second.execute("BEGIN; UPDATE batch SET runs = runs + 1")
    first.execute("BEGIN; " + MERGE.format(value=1, column="id"))
    waiting = pool.submit(rig.attempt, first, "UPDATE batch SET runs = runs + 1")
    if not rig.processes.wait_for(lambda: second.execute("SELECT 1 FROM pg_locks WHERE NOT granted").fetchall(), 60, every=0.1):
        rig.undecided("the UPDATE did not wait")
    second.execute(MERGE.format(value=2, column="code"))
    cluster.signal(cluster.processes(role="coordinator"))
    outcomes = [rig.attempt(second, "COMMIT"), waiting.result(), rig.attempt(first, "COMMIT")]
    rig.verdict(outcomes != ["COMMIT", "UPDATE 1", "COMMIT"], f"the second's COMMIT, the first's UPDATE and the first's COMMIT gave {outcomes}")
