"""A function that is not volatile, and is called in an expression of PL/pgSQL, sent twice what it raised before its first query."""

import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE item AS SELECT 1 AS id")
    db.execute("""CREATE FUNCTION counted() RETURNS bigint LANGUAGE plpgsql STABLE
        AS $$ BEGIN RAISE NOTICE 'counting'; RAISE NOTICE 'still'; RETURN (SELECT count(*) FROM item); END $$""")
    db.execute("""CREATE FUNCTION doubled(n int) RETURNS int LANGUAGE plpgsql IMMUTABLE
        AS $$ BEGIN RAISE NOTICE 'doubling'; n := 2 * n; RAISE NOTICE 'doubled'; RETURN n; END $$""")
    notices = []
    db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    db.execute("DO $$ BEGIN RAISE NOTICE '%', counted(); RAISE NOTICE '%', doubled(1); END $$")
    rig.verdict(notices != ["counting", "still", "1", "doubling", "doubled", "2"], f"the notices were {notices}")
