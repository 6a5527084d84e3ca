"""The new half of a split has policies of its own, like the old one's. An added partition gets no grant that its table's policies limit."""

import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    owner = cluster.connect()
    for statement in (
        "CREATE ROLE analyst; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO analyst",
        "CREATE ROLE keeper; GRANT CREATE ON SCHEMA public TO keeper",
        "ALTER DEFAULT PRIVILEGES FOR ROLE keeper GRANT SELECT ON TABLES TO analyst",
        "CREATE TABLE allowed AS SELECT 1 AS shipper",
        "GRANT SELECT ON allowed TO keeper",
        "SET ROLE keeper",
        "CREATE TABLE t (id int, shipper int) DISTRIBUTED BY (id) PARTITION BY RANGE (id) (PARTITION low START (0) END (20))",
        "INSERT INTO t SELECT n, n % 5 FROM generate_series(0, 19) n",
        "ALTER TABLE t_1_prt_low ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
        "CREATE POLICY own ON t_1_prt_low USING (EXISTS (SELECT FROM allowed a WHERE a.shipper = t_1_prt_low.shipper))",
        "ALTER TABLE t SPLIT PARTITION low AT (10) INTO (PARTITION low, PARTITION teens)",
    ):
        owner.execute(statement)
    total = rig.attempt(owner, "SELECT count(*) FROM t")
    owner.execute("ALTER TABLE t DROP PARTITION low")
    owner.execute("ALTER TABLE t ENABLE ROW LEVEL SECURITY")
    owner.execute("ALTER TABLE t ADD PARTITION high START (20) END (30)")
    kept = rig.attempt(owner, "SELECT count(*) FROM t_1_prt_high")
    owner.execute("SET ROLE analyst")
    seen = [total, kept, *(rig.attempt(owner, f"SELECT id FROM t_1_prt_{label} ORDER BY id") for label in ("teens", "high"))]
    rig.verdict(seen != [[(20,)], [(0,)], [(11,), (16,)], "42501"], f"the owner and the analyst got {seen}")
