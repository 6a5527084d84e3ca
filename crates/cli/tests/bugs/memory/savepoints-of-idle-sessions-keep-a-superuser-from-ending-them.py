"""260 idle sessions of one role hold so many savepoints that a superuser's query to end them fails with 53200 on their coordinator.

Each savepoint keeps a copy of the settings (savepoint, crates/session/src/session/statements.rs), from memory that all sessions share,
and none of that is kept back for a superuser. docs/security.md names pg_terminate_backend as the remedy. It works on another coordinator.
"""

import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    admin = cluster.connect(on="h0")
    admin.execute("CREATE USER ann")
    sessions = [cluster.connect(on="h0", user="ann") for _ in range(260)]
    for ann in sessions:
        rig.attempt(ann, f"BEGIN; SET app.filler = '{'x' * 60000}'")
        while rig.attempt(ann, "SAVEPOINT a;" * 20) == "SAVEPOINT":
            pass
    outcome = rig.attempt(admin, "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity WHERE usename = 'ann'")
    rig.verdict(outcome == "53200", f"ending them gave {outcome}")
