"""After SPLIT PARTITION early ... INTO (PARTITION early, PARTITION late), a view of `early` reads `late`, which also has its grants.

Cause: the second half always kept the partition's id, even if the first kept its name.
"""

import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE ROLE clerk")
    wrong = []
    for table, partitions in [("ranged", "RANGE (k) (PARTITION early START (1) END (4))"), ("listed", "LIST (k) (PARTITION early VALUES (1, 2, 3))")]:
        early, late = f"{table}_1_prt_early", f"{table}_1_prt_late"
        db.execute(f"""CREATE TABLE {table} (id int, k int) PARTITION BY {partitions};
            INSERT INTO {table} SELECT k, k FROM generate_series(1, 3) k;
            CREATE VIEW {table}_view AS SELECT k FROM {early};
            GRANT SELECT ON {early} TO clerk;
            ALTER TABLE {table} SPLIT PARTITION early AT (3) INTO (PARTITION early, PARTITION late)""")
        for query, expected in [
            (f"SELECT k FROM {table}_view ORDER BY k", [(1,), (2,)]),
            (f"SELECT k FROM {early} ORDER BY k", [(1,), (2,)]),
            (f"SELECT k FROM {late}", [(3,)]),
            (f"SELECT has_table_privilege('clerk', '{early}', 'SELECT'), has_table_privilege('clerk', '{late}', 'SELECT')", [(True, False)]),
        ]:
            if (got := rig.attempt(db, query)) != expected:
                wrong.append(f"{query}: {got}")
    rig.verdict(wrong, "; ".join(wrong) or "the half with the name has the views and grants")
