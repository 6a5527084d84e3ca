"""A role with CREATEROLE makes roles, logs in once as each, and drops them. That erases log-ins of an unrelated role that a superuser had made and dropped.

Promise: docs/history.md: "a flood displaces only its own", and a role "counts as one with all the roles that it has made".
Cause: `share_of` in crates/monitor/src/logbook/mod.rs forgets the sponsor of a dropped role. All of those form one share, in which the owner with the most chunks loses.
Control: with CONTROL=1 the flood's roles are not dropped.
"""

import os
from concurrent.futures import ThreadPoolExecutor

import rig

BATCH = 500
LOGINS = "SELECT count(*) FROM gp_audit_log entry WHERE entry::text LIKE '%former%'"

with rig.Cluster(hosts=3, segments_per_host=1) as cluster, ThreadPoolExecutor(8) as pool:
    db = cluster.connect(on="h0")
    db.execute("CREATE USER former SUPERUSER; CREATE USER manager CREATEROLE")
    for host in "h0", "h1", "h2":
        cluster.connect(on=host, user="former").close()
    db.execute("DROP ROLE former")
    before = rig.attempt(db, LOGINS)
    manager = cluster.connect(user="manager")
    # A book has room for 16,384 chunks.
    for first in range(0, 17000, BATCH):
        names = [f"r{first + number}" for number in range(BATCH)]
        manager.execute("".join(f"CREATE USER {name};" for name in names))
        list(pool.map(lambda name: cluster.connect(on="h0", user=name).close(), names))
        if "CONTROL" not in os.environ:
            manager.execute(f"DROP ROLE {', '.join(names)}")
    after = rig.attempt(db, LOGINS)
    rig.verdict(after < before, f"the audit had {before} entries of the former role, and has {after}")
