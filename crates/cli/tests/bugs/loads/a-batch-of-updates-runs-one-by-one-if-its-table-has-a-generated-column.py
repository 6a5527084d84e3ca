"""1,000 UPDATEs by primary key must run as a few statements, also if the table has a generated column or a partial unique index."""

import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    session = cluster.connect()

    def statements(t, total, index=""):
        session.execute(f"CREATE TABLE {t} (id int PRIMARY KEY, net int, total int {total}); INSERT INTO {t} SELECT n, n FROM generate_series(1, 1000) n; {index}")
        session.cursor().executemany(f"UPDATE {t} SET net = net + %s WHERE id = %s", [(1, n) for n in range(1, 1001)])
        counting = f"SELECT count(*) FROM gp_query_history WHERE query LIKE 'UPDATE {t} %'"
        return rig.processes.wait_for(lambda: rig.attempt(session, counting)[0][0], 60)

    counts = statements("generated", "GENERATED ALWAYS AS (net * 2) STORED"), statements("partial", "", "CREATE UNIQUE INDEX ON partial (total) WHERE total > 0")
    rig.verdict(max(counts) > 500, f"they ran as {counts} statements")
