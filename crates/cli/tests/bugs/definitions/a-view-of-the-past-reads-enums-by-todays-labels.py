"""A view that is read FOR SYSTEM_TIME gives other rows for the same moment once its enum has gained a label, and 42704 once that is dropped.

A view turns a text into an enum, with NULL for a text that is no label. December's snapshot shows NULL for 'lost'. After
ALTER TYPE ... ADD VALUE 'lost', the same snapshot shows 'lost', while SET ledgerline.as_of still shows NULL.
After the usual way to remove a label (a new type, ALTER COLUMN, DROP TYPE), `WHERE stage = 'held'` on the past of the table or of
a view gives "type with OID ... does not exist". In the other direction, under ledgerline.as_of a policy that names a label or an enum that is
newer than the moment gives 22P02 or 42704, although policies read the present.
"""

import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    session = cluster.connect()
    session.execute("""
        CREATE TYPE stage AS ENUM ('open', 'held');
        CREATE TABLE scan (id int, code text, stage stage);
        INSERT INTO scan VALUES (1, 'open', 'open'), (2, 'lost', 'held');
        CREATE VIEW unknown_code AS SELECT id FROM scan WHERE TRY_CAST(code AS stage) IS NULL;
        CREATE VIEW held AS SELECT id FROM scan WHERE stage = 'held'""")
    session.execute("SELECT ledgerline.keep_snapshot('december')")

    def read():
        past = "SELECT id FROM {} FOR SYSTEM_TIME AS OF 'december'"
        return [rig.attempt(session, sql) for sql in (past.format("unknown_code"), past.format("held"), past.format("scan") + " WHERE stage = 'held'")]

    first = read()
    if first != [[(2,)]] * 3:
        rig.undecided(f"before any change, the snapshot gave {first}")
    session.execute("ALTER TYPE stage ADD VALUE 'lost'")
    added = read()
    session.execute("""
        DROP VIEW unknown_code, held;
        ALTER TYPE stage RENAME TO old_stage;
        CREATE TYPE stage AS ENUM ('open', 'held');
        ALTER TABLE scan ALTER stage TYPE stage USING stage::text::stage;
        DROP TYPE old_stage""")
    replaced = read()
    is_wrong = any(rows not in ([(2,)], "0A000") for rows in added + replaced)
    rig.verdict(is_wrong, f"december gave {first}, after ADD VALUE {added}, and after the type was replaced {replaced}")
