"""A transaction stays open while 100,000 others commit, as a load of six hours does beside five commits a second. It then commits.

`pg_xact_status` must say so, or a client whose COMMIT ended in doubt cannot tell whether to load again. It gave NULL.
"""

from concurrent.futures import ThreadPoolExecutor

import rig

CLIENTS, COMMITS = 64, 102_000


def begin_load(cluster):
    connection = cluster.connect()
    connection.execute("BEGIN; INSERT INTO parcel VALUES (1)")
    return connection, connection.execute("SELECT pg_current_xact_id()::text").fetchone()[0]


def status_after_commit(connection, xid):
    connection.execute("COMMIT")
    return connection.execute(f"SELECT pg_xact_status('{xid}')").fetchone()[0]


def commit_often(cluster):
    cluster.connect().execute(f"DO $$ BEGIN FOR i IN 0..{COMMITS // CLIENTS} LOOP LOCK TABLE other IN ROW EXCLUSIVE MODE; COMMIT; END LOOP; END $$")


with rig.Cluster(segments_per_host=1) as cluster:
    cluster.connect().execute("CREATE TABLE parcel (id int); CREATE TABLE other (id int)")
    long_load = begin_load(cluster)
    with ThreadPoolExecutor(CLIENTS) as pool:
        list(pool.map(commit_often, [cluster] * CLIENTS))
    if (control := status_after_commit(*begin_load(cluster))) != "committed":
        rig.undecided(f"a short transaction is {control}")
    status = status_after_commit(*long_load)
    rows = cluster.connect().execute("SELECT count(*) FROM parcel").fetchone()[0]
    rig.verdict(status != "committed", f"just after its COMMIT, a short transaction is {control!r}, and the long one is {status!r}; {rows} of their 2 rows are there")
