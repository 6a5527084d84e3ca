"""A transaction updates a few rows of a table with a declared order. The table is sorted again, and a host with no coordinator is lost.

The COMMIT must succeed, since nobody else changed its rows. It got 40001, "The table was sorted after the transaction began".
"""

import rig


def commit_through(cluster, table, is_sorted, loses_host):
    writer, loader = cluster.connect(), cluster.connect()
    loader.execute(f"CREATE TABLE {table} (id int, weight int); CREATE INDEX {table}_id ON {table} (id)")
    if is_sorted:
        loader.execute(f"ALTER TABLE {table} CLUSTER ON {table}_id")
    loader.execute(f"INSERT INTO {table} SELECT i * 7919::bigint % 100000, 0 FROM generate_series(1, 100000) i")
    loader.execute(f"VACUUM {table}")
    writer.execute(f"BEGIN; UPDATE {table} SET weight = 1 WHERE id BETWEEN 10 AND 60")
    loader.execute(f"INSERT INTO {table} SELECT 100000 - i, 0 FROM generate_series(1, 50000) i")
    loader.execute(f"VACUUM {table}")
    if loses_host:
        cluster.signal(cluster.processes(host="h3"))
    outcome = rig.attempt(writer, "COMMIT")
    if not cluster.heal():
        rig.undecided("the cluster is not healthy")
    return outcome


with rig.Cluster(segments_per_host=1) as cluster:
    cluster.heal()
    controls = [commit_through(cluster, "calm", True, False), commit_through(cluster, "unsorted", False, True)]
    if controls != ["COMMIT"] * 2:
        rig.undecided(f"the controls gave {controls}")
    outcome = commit_through(cluster, "sorted", True, True)
    rig.verdict(outcome != "COMMIT", f"the COMMIT gave {outcome}; without the fault, or without the declared order, it committed")
