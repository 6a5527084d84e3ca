"""Release 0.2 made a `real` of NULLIF(numeric, real), and stored views, checks and defaults that mean nothing with a double.
They are restored here as a dump would restore them, and must then work and keep their types.
"""

import rig

DUMP = """
    SET check_function_bodies = off;
    CREATE FUNCTION doubled(x real) RETURNS real LANGUAGE sql IMMUTABLE AS 'SELECT x + x';
    CREATE TABLE charge (amount numeric, waived real,
        tax real DEFAULT doubled(nullif(1.5::numeric, 0::real)), CHECK (doubled(nullif(amount, waived)) > 0));
    CREATE VIEW due AS SELECT nullif(amount, waived) AS due, doubled(nullif(amount, waived)) FROM charge;
    CREATE MATERIALIZED VIEW kept AS SELECT doubled(nullif(amount, waived)) FROM charge;
    RESET check_function_bodies
"""
STEPS = [
    (DUMP, "SET"),
    ("INSERT INTO charge (amount, waived) VALUES (16777217, 16777216)", "INSERT 0 1"),
    ("INSERT INTO charge (amount, waived) VALUES (-1, 0)", "23514"),
    ("SELECT tax FROM charge", [(3.0,)]),
    ("REFRESH MATERIALIZED VIEW kept", "REFRESH MATERIALIZED VIEW"),
    ("SELECT doubled::int FROM kept", [(33554432,)]),
    ("SELECT due::int, pg_typeof(due)::text FROM due", [(16777216, "real")]),
    # A view that holds nothing but the NULLIF keeps the type that the catalog gives it.
    ("CREATE VIEW plain AS SELECT waived AS due FROM charge", "CREATE VIEW"),
    ("CREATE OR REPLACE VIEW plain AS SELECT nullif(amount, waived) AS due FROM charge", "CREATE VIEW"),
    ("SELECT doubled(due)::int, pg_typeof(due)::text FROM plain", [(33554432, "real")]),
    ("CREATE VIEW fresh AS SELECT nullif(amount, waived) AS due FROM charge", "CREATE VIEW"),
    ("SELECT due::int, pg_typeof(due)::text FROM fresh", [(16777217, "double precision")]),
]

with rig.Cluster() as cluster:
    db = cluster.connect()
    wrong = [(sql, got) for sql, expected in STEPS if (got := rig.attempt(db, sql)) != expected]
    rig.verdict(wrong, f"{len(wrong)} steps went wrong: {wrong}")
