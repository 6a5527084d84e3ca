"""EXCHANGE and SPLIT lost the comments on checks. They should go with their checks, and a dump should bring them back.
Cause: crates/sql/src/define/partitions/attach.rs gave the checks new ids, or another relation, and left the comments behind.
"""

import os
import subprocess
from pathlib import Path

import rig

PROGRAMS = Path(os.environ.get("PG_BIN", "/usr/lib/postgresql/15/bin"))
SETUP = """
    CREATE TABLE p (id int CONSTRAINT positive CHECK (id > 0)) PARTITION BY RANGE (id);
    CREATE TABLE part PARTITION OF p (CONSTRAINT own CHECK (id <> 3)) FOR VALUES FROM (1) TO (10);
    CREATE TABLE staged (LIKE p INCLUDING ALL);
    COMMENT ON CONSTRAINT own ON part IS 'own';
    COMMENT ON CONSTRAINT positive ON staged IS 'inherited'"""
EXCHANGE = "ALTER TABLE p EXCHANGE PARTITION FOR (1) WITH TABLE staged"
COMMENTS = """SELECT relname, description FROM pg_constraint k JOIN pg_class c ON c.oid = conrelid JOIN pg_description ON objoid = k.oid
    ORDER BY 1, 2"""
STEPS = [
    (EXCHANGE, [("part", "inherited"), ("staged", "own")]),
    (EXCHANGE, [("part", "own"), ("staged", "inherited")]),
    ("COMMENT ON CONSTRAINT positive ON part IS 'again'", [("part", "again"), ("part", "own"), ("staged", "inherited")]),
    (
        "ALTER TABLE p ADD CONSTRAINT late CHECK (id <> 4) NOT VALID; COMMENT ON CONSTRAINT late ON part IS 'late';"
        "ALTER TABLE p SPLIT PARTITION FOR (1) AT (5) INTO (PARTITION low, PARTITION high)",
        [(f"p_1_prt_{half}", text) for half in ("high", "low") for text in ("again", "late", "own")] + [("staged", "inherited")],
    ),
    # A dump has its objects in the order of their names.
    (
        "ALTER TABLE p_1_prt_low RENAME TO low",
        [(half, text) for half in ("low", "p_1_prt_high") for text in ("again", "late", "own")] + [("staged", "inherited")],
    ),
]

with rig.Cluster(segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute(SETUP)
    for statement, expected in STEPS:
        outcome = rig.attempt(db, statement)
        if (got := rig.attempt(db, COMMENTS)) != expected:
            rig.verdict(True, f"{statement} gave {outcome}, and left {got}")
    dump = cluster.dir / "dump"
    subprocess.run([PROGRAMS / "pg_dump", "-d", cluster.dsn, "-Fc", "-f", dump], check=True)
    restore = [PROGRAMS / "pg_restore", "-d", cluster.dsn, "--clean", "--if-exists", "--exit-on-error", dump]
    for flags in ([], ["--jobs", "3"]):
        errors = subprocess.run([*restore, *flags], capture_output=True, text=True).stderr
        if (got := rig.attempt(db, COMMENTS)) != expected or errors:
            rig.verdict(True, f"the restore left {got} {errors}")
rig.verdict(False, "the comments were kept")
