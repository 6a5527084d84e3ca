"""A host is lost, and a long query begins on the mirror that was promoted. The host gets its role back, and is lost again.

The query should end without being run again, since the process that runs it has been well all along. Instead it was given up when that one was promoted
a second time. So no query that was longer than the primary's lives could end, however long it was kept from its role.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import rig


def await_primary(condition):
    deadline = time.monotonic() + 120
    while not (found := [it for it in cluster.processes(role="primary", segment=3, state="up") if condition(it)]):
        if time.monotonic() > deadline:
            rig.undecided("the roles did not move")
        time.sleep(0.2)
    return found


with rig.Cluster(segments_per_host=1) as cluster:
    db, gatekeeper = cluster.connect(), cluster.connect()
    db.execute("CREATE TABLE t AS SELECT generate_series(1, 100) AS i DISTRIBUTED BY (i); CREATE SEQUENCE gate; CREATE SEQUENCE begun")
    cluster.signal(cluster.processes(host="h3"))
    await_primary(lambda it: it["host"] != "h3")
    # The query waits on the segments for this lock. It has an effect, so it fails where another would be run again.
    gatekeeper.execute("BEGIN; ALTER SEQUENCE gate INCREMENT 2")
    query = ThreadPoolExecutor().submit(rig.attempt, db, "SELECT count(*) FROM t WHERE setval('gate', nextval('begun') + i) > 0")
    with cluster.connect() as watcher:
        while not query.done() and rig.attempt(watcher, "SELECT is_called FROM begun") != [(True,)]:
            time.sleep(0.1)
    cluster.heal()
    await_primary(lambda it: it["host"] == "h3")
    cluster.signal(cluster.processes(host="h3"))
    await_primary(lambda it: it["host"] != "h3")
    gatekeeper.execute("ROLLBACK")
    answer = query.result(60)
    rig.verdict(answer != [(100,)], f"the query gave {answer}")
