"""A host is started, and then added with a segment. docs/deploy.md says that queries wait for that segment. They fail at once with 57P03,
though their tables do not lie on it. That lasts for about a second, so the new host is paused here to hold the moment.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

import _machines
import rig

# A new leader waits for any segment without a primary, for at most this long.
MAX_SETTLING = 32
QUERY = "SELECT count(*) FROM t WHERE n > 0"

with _machines.Machines("abc", spare="d") as cluster, ThreadPoolExecutor() as pool:
    term = cluster.status()["term"]
    cluster.start("d", "--join")
    db = cluster.connect()
    db.execute("CREATE TABLE t AS SELECT generate_series(1, 1000) n")
    time.sleep(MAX_SETTLING + 1)
    cluster.hosts["d"].send_signal(signal.SIGSTOP)
    while not rig.has_stopped({"pid": cluster.hosts["d"].pid}):
        time.sleep(0.01)
    db.execute(f"SELECT gp_add_host('d', '{_machines.address('d')}', 5432, 1)")
    answer = pool.submit(rig.attempt, db, QUERY)
    while not answer.done() and QUERY not in str(cluster.attempt("SELECT query FROM pg_stat_activity")):
        time.sleep(0.1)
    wait([answer], timeout=5)
    cluster.hosts["d"].send_signal(signal.SIGCONT)
    rows = answer.result()
    if cluster.status()["term"] != term:
        rig.undecided("the leader changed")
    rig.verdict(rows != [(1000,)], f"the query gave {rows}")
