"""Each statement should end one of five idle sessions, as in PostgreSQL. Rows were computed ahead of their reader."""
import time

import rig

IDLE = "FROM pg_stat_activity WHERE application_name = 'idler' ORDER BY pid"
CASES = [
    f"DO $$ DECLARE b bool; BEGIN SELECT pg_terminate_backend(pid) INTO b {IDLE}; END $$",
    f"DO $$ DECLARE b bool; BEGIN FOR b IN SELECT pg_terminate_backend(pid) {IDLE} LOOP EXIT WHEN b; END LOOP; END $$",
    f"BEGIN; DECLARE c CURSOR FOR SELECT pg_terminate_backend(pid) {IDLE}; FETCH 1 c; COMMIT",
]
with rig.Cluster() as cluster:
    outcomes = []
    for sql in CASES:
        idlers = [cluster.connect(application_name="idler") for _ in range(5)]
        refused = rig.attempt(cluster.connect(), sql) == "0A000"
        time.sleep(1)
        outcomes.append((refused, sum(rig.attempt(idler, "SELECT 1") != [(1,)] for idler in idlers)))
        for idler in idlers:
            idler.close()
        time.sleep(1)
    rig.verdict(any(o != (False, 1) for o in outcomes), f"(refused, sessions ended): {outcomes}")
