"""Both copies of segment 0 are destroyed, with the timeline's pages, and it is rebuilt from the archive.

UNDROP, FOR SYSTEM_TIME and `purge_history` must work for whatever happens after that.
"""

import rig
from _lost_segments import archived_cluster, expect_back, replace_folders, run, until

with archived_cluster() as cluster:
    run(cluster, "CREATE TABLE payment AS SELECT generate_series(1, 100) AS id DISTRIBUTED BY (id)", "VACUUM payment")
    run(cluster, "SELECT ledgerline.keep_snapshot('november')", "SELECT ledgerline.drop_snapshot('november')")
    cluster.command("backup").check_returncode()
    replace_folders(cluster, 0)
    expect_back(cluster, "SELECT count(*) FROM payment WHERE random() < 2", [(100,)])
    until("the cluster was healthy", lambda: cluster.status()["healthy"])

    run(cluster, "CREATE TABLE invoice AS SELECT generate_series(1, 100) AS id DISTRIBUTED BY (id)")
    [(moment,)] = run(cluster, "SELECT clock_timestamp()::text")
    run(cluster, "DELETE FROM payment WHERE id > 10", "DROP TABLE invoice")
    wanted = {
        "UNDROP TABLE invoice": "UNDROP TABLE",
        f"SELECT count(*) FROM payment FOR SYSTEM_TIME AS OF '{moment}'": [(100,)],
        "SELECT ledgerline.purge_history('payment')": [(True,)],
    }
    faults = [f"{sql} gives {got}" for sql, right in wanted.items() if (got := run(cluster, sql)) != right]
    rig.verdict(faults, "; ".join(faults) or "the history since the rebuild works")
