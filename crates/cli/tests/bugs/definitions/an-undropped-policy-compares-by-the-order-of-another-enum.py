"""A policy casts text to an enum in order to compare clearances. The table and the enum are dropped, and the enum is made anew with its labels in another order.
UNDROP binds the policy to that namesake without a word, and a role that saw only 'open' rows now sees the 'secret' ones. A table with a column or a constant
of the same enum is refused, since it needs "its labels, added in the same order".
"""

import rig


def seen_after_undrop(schema, labels):
    db.execute(f"CREATE SCHEMA {schema}; GRANT USAGE ON SCHEMA {schema} TO ann; SET search_path = {schema}")
    db.execute("""CREATE TYPE clearance AS ENUM ('open', 'secret');
        CREATE TABLE report (id int, level text); INSERT INTO report VALUES (1, 'open'), (2, 'secret');
        ALTER TABLE report ENABLE ROW LEVEL SECURITY;
        CREATE POLICY cleared ON report USING (level::clearance <= current_setting('app.clearance')::clearance);
        GRANT SELECT ON report TO ann""")
    db.execute("DROP TABLE report")
    db.execute(f"DROP TYPE clearance; CREATE TYPE clearance AS ENUM ({labels})")
    if (outcome := rig.attempt(db, "UNDROP TABLE report")) != "UNDROP TABLE":
        return outcome
    db.execute("SET ROLE ann")
    rows = rig.attempt(db, "SELECT level FROM report ORDER BY id")
    db.execute("RESET ROLE")
    return rows


with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE ROLE ann; SET app.clearance = 'open'")
    if (control := seen_after_undrop("control", "'open', 'secret'")) != [("open",)]:
        rig.undecided(f"with the same order, ann sees {control}")
    seen = seen_after_undrop("reordered", "'secret', 'open'")
    rig.verdict(("secret",) in list(seen), f"after UNDROP, ann gets {seen}")
