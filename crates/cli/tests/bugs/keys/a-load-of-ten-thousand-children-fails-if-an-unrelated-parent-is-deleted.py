"""A READ COMMITTED transaction that has stored 10,000 children in batches gets 40001 at COMMIT, though nobody has removed a key that it refers to.

Meanwhile, another session has updated a plain column of their parent, deleted an unused parent and added a new one. If the table has such
traffic all day, the load never commits. Once all transactions together hold 40,000 row locks, one that has stored 80 children fails too.

Promise: docs/locks.md: writers "run at once on different rows", and a foreign key fails only the second of two that race for a key.
Cause: crates/session/src/session/takeovers.rs, `check_holders`, asks about the marks of its parents by `probe_locks`. Those count as row locks,
so the leader answers `Grant::TooMany`, which `is_unchanged` takes for a key that was taken over.
Control: after two batches, and with no other holder of locks, it commits.
"""

from contextlib import ExitStack

import rig


def commit_after(cluster, batches, rows):
    with cluster.connect() as loader, cluster.connect() as other:
        loader.execute("DROP TABLE IF EXISTS parcel, shipper; CREATE TABLE shipper (id int PRIMARY KEY, name text)")
        loader.execute("INSERT INTO shipper VALUES (1, 'used'), (2, 'unused'); CREATE TABLE parcel (id int PRIMARY KEY, shipper int REFERENCES shipper)")
        loader.execute("BEGIN")
        for batch in range(batches):
            loader.execute(f"INSERT INTO parcel SELECT {rows * batch} + n, 1 FROM generate_series(1, {rows}) n")
        other.execute("UPDATE shipper SET name = 'renamed' WHERE id = 1")
        other.execute("DELETE FROM shipper WHERE id = 2")
        other.execute("INSERT INTO shipper VALUES (3, 'new')")
        return rig.attempt(loader, "COMMIT")


with rig.Cluster(hosts=3, segments_per_host=1) as cluster, ExitStack() as holders:
    if (control := commit_after(cluster, 2, 1000)) != "COMMIT":
        rig.undecided(f"the control gave {control}")
    large = commit_after(cluster, 12, 1000)
    for number in range(4):
        holder = holders.enter_context(cluster.connect())
        holder.execute(f"CREATE TABLE unrelated{number} (id int PRIMARY KEY)")
        holder.execute("BEGIN")
        for batch in range(10):
            holder.execute(f"INSERT INTO unrelated{number} SELECT {1000 * batch} + n FROM generate_series(1, 998) n")
    small = commit_after(cluster, 80, 1)
    rig.verdict({large, small} != {"COMMIT"}, f"a large load ended with {large}, and a small one beside four others with {small}")
