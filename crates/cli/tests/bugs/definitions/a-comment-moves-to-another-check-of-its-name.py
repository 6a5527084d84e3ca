"""A partition's own check may have the name of one of its table's. DETACH, EXCHANGE and LIKE put its comment on the other, and LIKE lost the check.

Cause: comments were carried over by name, and a table has only one check of a name.
"""

import rig

SETUP = """CREATE TABLE scan (id int, day int, weight int) PARTITION BY LIST (day);
    CREATE TABLE first PARTITION OF scan (CONSTRAINT positive CHECK (weight > 0)) FOR VALUES IN (1);
    CREATE TABLE second PARTITION OF scan (CONSTRAINT positive CHECK (weight > 0)) FOR VALUES IN (2);
    CREATE TABLE staging (LIKE scan);
    ALTER TABLE scan ADD CONSTRAINT positive CHECK (id > 0);
    COMMENT ON CONSTRAINT positive ON first IS 'one';
    COMMENT ON CONSTRAINT positive ON second IS 'two'"""
CHECKS = "SELECT pg_get_constraintdef(oid), obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE conrelid = '{}'::regclass ORDER BY 1"

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute(SETUP)
    wrong = []
    for statement, table, comment in [
        ("CREATE TABLE alike (LIKE first INCLUDING ALL)", "alike", None),
        ("ALTER TABLE scan DETACH PARTITION first", "first", "one"),
        ("ALTER TABLE scan EXCHANGE PARTITION FOR (2) WITH TABLE staging", "staging", "two"),
    ]:
        db.execute(statement)
        if (got := rig.attempt(db, CHECKS.format(table))) != [("CHECK ((id > 0))", None), ("CHECK ((weight > 0))", comment)]:
            wrong.append(f"{statement} left {got}")
rig.verdict(wrong, "; ".join(wrong) or "no comment went to another check")
