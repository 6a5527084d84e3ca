"""`restore --table` into a database of another locale changes what the table's policies, checks and partial keys mean, wherever their
text is not one of the table's own text columns: a field of `jsonb`, a literal, or another table's column. A role then sees rows that its
policy hid, a partial unique index holds two rows of one key, and stored rows break their check. The command says nothing.
This is the usual case since 0.5.0: a cluster from 0.4.0 keeps the locale C, and every new cluster or database has C.utf8.
"""

import tempfile

import rig

TABLES = """
    CREATE TABLE parcel (id int, doc jsonb);
    INSERT INTO parcel VALUES (1, '{"team": "ÖST"}'), (2, '{"team": "öst"}');
    ALTER TABLE parcel ENABLE ROW LEVEL SECURITY;
    CREATE POLICY own_team ON parcel USING (lower(doc->>'team') = 'öst');
    GRANT SELECT ON parcel TO ann;
    CREATE TABLE claim (parcel int, doc jsonb);
    CREATE UNIQUE INDEX ON claim (parcel) WHERE doc->>'state' ILIKE 'öppen';
    INSERT INTO claim VALUES (1, '{"state": "öppen"}'), (1, '{"state": "ÖPPEN"}');
    CREATE TABLE town (id int, doc jsonb CHECK (doc->>'name' = lower(doc->>'name')));
    INSERT INTO town VALUES (1, '{"name": "Åre"}')
"""


def meaning(cluster, tables):
    db = cluster.connect(dbname="books")
    asked = {
        "parcel": ("ann sees", "SET ROLE ann", "SELECT id FROM parcel ORDER BY 1"),
        "claim": ("an UPDATE under the partial key gives", "RESET ROLE", "UPDATE claim SET parcel = parcel + 1"),
        "town": ("an UPDATE under the check gives", "RESET ROLE", "UPDATE town SET doc = doc"),
    }
    return {label: db.execute(role) and rig.attempt(db, sql) for label, role, sql in map(asked.get, tables)}


def differences(locale):
    with rig.Cluster(hosts=3, segments_per_host=1, port=13000) as new:
        new.connect().execute(f"CREATE ROLE ann; CREATE DATABASE books {locale}")
        restore = ("restore", "--from", archive, "--database", "books", "--table")
        tables = [table for table in ("parcel", "claim", "town") if new.command(*restore, table).returncode == 0]  # a refusal is right too
        before, after = meaning(old, tables), meaning(new, tables)
        return tables, [f"{label} {after[label]}, not {before[label]}" for label in before if before[label] != after[label]]


with tempfile.TemporaryDirectory() as folder, rig.Cluster("--archive", archive := f"{folder}/archive", hosts=3, segments_per_host=1) as old:
    old.connect().execute("CREATE ROLE ann; CREATE DATABASE books LOCALE 'C'")
    old.connect(dbname="books").execute(TABLES)
    old.command("backup").check_returncode()
    tables, wrong = differences("LOCALE 'C'")
    if wrong or len(tables) < 3:
        rig.undecided(f"with the same locale, {tables} came back, and {wrong}")
    tables, wrong = differences("")
    rig.verdict(wrong, "; ".join(wrong) or f"{tables} mean what they meant")
