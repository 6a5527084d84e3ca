"""A policy compares two other tables' columns of an enum. While its table is dropped, those columns are changed to text, which the policy would have prevented.
UNDROP binds the policy again without a word. It now compares by the alphabet, and a role cleared for 'low' sees the 'high' rows too.
A change of a column's collation alone has the same effect, and does not even count as a change of type.
"""

import rig


def seen_after_undrop(schema, is_retyped):
    db.execute(f"CREATE SCHEMA {schema}; GRANT USAGE ON SCHEMA {schema} TO ann; SET search_path = {schema}")
    db.execute("""CREATE TYPE level AS ENUM ('low', 'high');
        CREATE TABLE cleared (level level); INSERT INTO cleared VALUES ('low');
        CREATE TABLE grade (id int, level level); INSERT INTO grade VALUES (1, 'low'), (2, 'high');
        CREATE TABLE report (id int); INSERT INTO report VALUES (1), (2);
        ALTER TABLE report ENABLE ROW LEVEL SECURITY;
        CREATE POLICY within ON report USING (id IN (SELECT grade.id FROM grade, cleared WHERE grade.level <= cleared.level));
        GRANT SELECT ON report, grade, cleared TO ann""")
    db.execute("DROP TABLE report")
    if is_retyped:
        db.execute("ALTER TABLE cleared ALTER level TYPE text; ALTER TABLE grade ALTER level TYPE text")
    if (outcome := rig.attempt(db, "UNDROP TABLE report")) != "UNDROP TABLE":
        return outcome
    db.execute("SET ROLE ann")
    rows = rig.attempt(db, "SELECT id FROM report ORDER BY id")
    db.execute("RESET ROLE")
    return rows


with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE ROLE ann")
    if (control := seen_after_undrop("control", False)) != [(1,)]:
        rig.undecided(f"with the same types, ann sees {control}")
    seen = seen_after_undrop("retyped", True)
    rig.verdict((2,) in list(seen), f"after UNDROP, ann gets {seen}")
