"""Rows that a partition's policy hides stay hidden when SPLIT PARTITION moves them to a new one."""

import rig


def others_rows(owner):
    """How many rows of other shippers the analyst finds, in the table and all of its partitions."""
    names = [name for (name,) in owner.execute("SELECT relname FROM pg_class WHERE relname LIKE 'payment%'")]
    owner.execute("SET ROLE analyst")
    counts = {name: rig.attempt(owner, f"SELECT count(*) FROM {name} WHERE shipper <> 1") for name in names}
    owner.execute("RESET ROLE")
    return {name: count[0][0] for name, count in counts.items() if isinstance(count, list) and count[0][0]}


with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    owner = cluster.connect()
    owner.execute("CREATE ROLE analyst; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO analyst")
    owner.execute("CREATE TABLE payment (id int, shipper int) DISTRIBUTED BY (id) PARTITION BY RANGE (id) (PARTITION early START (0) END (10), DEFAULT PARTITION rest)")
    owner.execute("INSERT INTO payment SELECT n, n % 5 FROM generate_series(1, 30) n")
    for name in ("payment", "payment_1_prt_early", "payment_1_prt_rest"):
        owner.execute(f"ALTER TABLE {name} ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON {name} USING (shipper = 1)")
    if before := others_rows(owner):
        rig.undecided(f"before the split she saw {before}")
    split = rig.attempt(owner, "ALTER TABLE payment SPLIT DEFAULT PARTITION START (10) END (20) INTO (PARTITION teens, DEFAULT PARTITION)")
    after = others_rows(owner)
    rig.verdict(bool(after), f"the split gave {split}, and the analyst sees these hidden rows: {after}")
