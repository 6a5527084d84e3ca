"""If a REVOKE on a table and a split of its partition are both confirmed, the role cannot read the new partition."""

import rig

SPLIT = "ALTER TABLE {0} SPLIT DEFAULT PARTITION START (10) END (20) INTO (PARTITION teens, DEFAULT PARTITION)"
REVOKE = "REVOKE ALL ON {0} FROM analyst"


def readable(cluster, table, first, second, overlap):
    """What the analyst gets from the new partition after both have been confirmed, or None if one was not."""
    one, other = cluster.connect(), cluster.connect(options="-c lock_timeout=2s")
    one.execute(f"CREATE TABLE {table} (id int, amount int) DISTRIBUTED BY (id) PARTITION BY RANGE (id) (START (0) END (10), DEFAULT PARTITION rest)")
    one.execute(f"INSERT INTO {table} SELECT n, n FROM generate_series(1, 30) n")
    one.execute("BEGIN; " * overlap + first.format(table))
    outcomes = [rig.attempt(other, second.format(table)), rig.attempt(one, "COMMIT")]
    if outcomes[0] not in ("REVOKE", "ALTER TABLE") or outcomes[1] != "COMMIT":
        return None
    one.execute("SET ROLE analyst")
    return rig.attempt(one, f"SELECT count(*) FROM {table}_1_prt_teens")


with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    cluster.connect().execute("CREATE ROLE analyst; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO analyst")
    controls = [readable(cluster, "a", SPLIT, REVOKE, False), readable(cluster, "b", REVOKE, SPLIT, False)]
    if controls != ["42501", "42501"]:
        rig.undecided(f"one after the other: {controls}")
    seen = [readable(cluster, "c", SPLIT, REVOKE, True), readable(cluster, "d", REVOKE, SPLIT, True)]
    rig.verdict(any(isinstance(it, list) for it in seen), f"with the split open, and with the REVOKE open, the analyst got {seen}")
