"""Sessions on a standby wait in CLUSTER, VACUUM, an UPDATE and for an advisory lock, and the connection to the leader is reset twice, 30 s apart.
The second reset is a new fault, so each request gets a new period of retries, and none fails.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import _resets
import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    leader = cluster.processes(role="coordinator")[0]["host"]
    standby = next(host for host in ("h0", "h1", "h2") if host != leader)
    holder, loader = cluster.connect(on=leader), cluster.connect(on=leader)
    for table in "abc":
        holder.execute(f"CREATE TABLE {table} AS SELECT g AS id, 0 AS v FROM generate_series(1, 100) g")
    holder.execute("CREATE INDEX by_id ON a (id); CLUSTER a USING by_id; SELECT pg_advisory_lock(1)")
    holder.execute("BEGIN; UPDATE a SET v = 1; UPDATE b SET v = 1; UPDATE c SET v = 1")
    for table in "aaabbb":
        loader.execute(f"INSERT INTO {table} SELECT g * 7 % 100, 0 FROM generate_series(1, 100) g")
    statements = ["CLUSTER a", "VACUUM b", "UPDATE c SET v = 2", "SELECT pg_advisory_lock(1)"]
    sessions = [cluster.connect(on=standby) for _ in statements]
    port = _resets.leaders_request_port(cluster)
    with ThreadPoolExecutor(len(sessions)) as pool:
        running = pool.map(rig.attempt, sessions, statements)
        for seconds in (3, 30):
            time.sleep(seconds)
            with _resets.resetting(port):
                time.sleep(0.3)
        holder.execute("COMMIT; SELECT pg_advisory_unlock(1)")
        outcomes = list(running)
    rig.verdict(outcomes != ["CLUSTER", "VACUUM", "UPDATE 100", [("",)]], f"the statements gave {outcomes}")
