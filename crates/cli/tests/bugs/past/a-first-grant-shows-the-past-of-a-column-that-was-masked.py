"""A column is masked, and only then is its table granted. The grantee reads the old values FOR SYSTEM_TIME, until the owner purges the table's history."""

import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE ROLE ann; CREATE TABLE card AS SELECT '4111' AS number")
    (moment,) = db.execute("SELECT clock_timestamp()::text").fetchone()
    db.execute("UPDATE card SET number = 'masked'; GRANT SELECT ON card TO ann; SET ROLE ann")
    if (today := rig.attempt(db, "TABLE card")) != [("masked",)]:
        rig.undecided(f"today she reads {today}")
    past = rig.attempt(db, f"SELECT * FROM card FOR SYSTEM_TIME AS OF '{moment}'")
    rig.verdict(past == [("4111",)], f"in the past she reads {past}")
