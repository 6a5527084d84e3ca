"""A copy dies before it hears that a statement will never count. Once restarted, it must drop those files while the transaction is open.

Promise: a failed attempt's files go at once.
"""

import signal
from pathlib import Path

import rig
from _room import require, rows

ROWS = 60_000

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect("h0")
    db.execute("CREATE TABLE reading (id int PRIMARY KEY, hash bytea)")
    [victim] = cluster.processes(role="mirror", segment=1)

    def files():
        return set(Path(victim["dir"]).glob("files/*"))

    db.execute(f"BEGIN; INSERT INTO reading {rows(ROWS)}; SAVEPOINT before_the_load")
    kept = require(files, "the mirror has the first load")
    db.execute(f"INSERT INTO reading {rows(ROWS, ROWS + 1)}")
    failed = require(lambda: files() - kept, "the mirror has the second load")
    cluster.signal([victim], signal.SIGSTOP)
    db.execute("ROLLBACK TO before_the_load")
    cluster.signal([victim])
    require(lambda: not files() & failed, "the restarted copy drops the second load")
    db.execute("COMMIT")

    require(cluster.heal, "the cluster is whole")
    cluster.signal(cluster.processes(role="primary", segment=1))
    count = require(lambda: (found := rig.attempt(db, "SELECT count(DISTINCT hash) FROM reading")) != "57P03" and found, "a query is answered")
rig.verdict(count != [(ROWS,)], f"the commit left {count}")
