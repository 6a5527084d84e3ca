"""A view of the past casts by the labels of its moment, and a policy under `ledgerline.as_of` by today's, in the same statement as the other."""

import rig

PAST = "FOR SYSTEM_TIME AS OF 'december'"

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("""CREATE ROLE ann; CREATE TYPE stage AS ENUM ('open', 'held'); CREATE TYPE gone AS ENUM ('open', 'lost');
        CREATE TABLE scan (id int, code text, other gone); INSERT INTO scan VALUES (1, 'open', 'open'), (2, 'lost', 'open'), (3, NULL, NULL);
        CREATE VIEW staged AS SELECT id, code::stage FROM scan;
        CREATE FUNCTION as_stage(code text) RETURNS text LANGUAGE plpgsql AS $$DECLARE it stage := code; BEGIN RETURN it; END$$;
        CREATE VIEW assigned AS SELECT id, as_stage(code) FROM scan;
        GRANT SELECT ON scan TO ann""")
    db.execute("SELECT ledgerline.keep_snapshot('december')")
    db.execute("ALTER TYPE stage ADD VALUE 'lost'; DROP TYPE gone CASCADE")
    db.execute("ALTER TABLE scan ENABLE ROW LEVEL SECURITY; CREATE POLICY late ON scan USING (code::stage >= 'lost')")
    expected = {
        f"SELECT code::text FROM staged {PAST}": "22P02",
        f"SELECT as_stage FROM assigned {PAST}": "22P02",
        f"SELECT old.code::text, new.code::text FROM staged {PAST} old, staged new WHERE old.id <> 2 AND new.id = 2 ORDER BY old.id": [("open", "lost"), (None, "lost")],
        f"SELECT id FROM scan {PAST} WHERE other IN ('open', 'lost') AND other = ANY ('{{open}}') ORDER BY id": [(1,), (2,)],
        f"CREATE TABLE saved AS SELECT other FROM scan {PAST}": "42704",
        f"CREATE TABLE saved AS SELECT other::text FROM scan {PAST}": "SELECT 3",
        "SET ROLE ann; SET ledgerline.as_of = 'december'": "SET",
        "SELECT id FROM scan": [(2,)],
        "SELECT 'lost'::stage": "22P02",
    }
    wrong = {sql: got for sql, wanted in expected.items() if (got := rig.attempt(db, sql)) != wanted}
    rig.verdict(wrong, f"these gave something else: {wrong}")
