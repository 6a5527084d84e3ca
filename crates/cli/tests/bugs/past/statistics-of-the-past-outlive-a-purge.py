"""Card numbers are overwritten and their history is purged. A role that is then granted the table reads them in the pg_stats of an earlier moment.

Promise: docs/undo.md: "purge the history of values that you overwrite in order to hide them".
Cause: `ReadView::may_read` did not ask whether the table's past had been purged.
Control: the table itself gives 72000.
"""

import rig

STATISTICS = "SELECT most_common_vals::text FROM pg_stats WHERE tablename = 'card'"

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db, reader = cluster.connect(on="h0"), cluster.connect(on="h0")
    db.execute("CREATE ROLE clerk; CREATE TABLE card AS SELECT '4111' AS number FROM generate_series(1, 50); ANALYZE card")
    (moment,) = db.execute("SELECT clock_timestamp()::text").fetchone()
    db.execute("ALTER TABLE card ALTER number TYPE text USING 'masked'")
    reader.execute(f"SET ledgerline.as_of = '{moment}'")
    reader.execute(STATISTICS)
    db.execute("SELECT ledgerline.purge_history('card')")
    db.execute("GRANT SELECT ON card TO clerk")
    reader.execute("SET ROLE clerk")
    if rig.attempt(reader, "TABLE card") != "72000":
        rig.undecided("the control fails")
    seen = rig.attempt(reader, STATISTICS)
    rig.verdict("4111" in str(seen), f"the clerk saw {seen}")
