"""`restore --table` into another cluster says that the table "needs function is_open, which this cluster lacks" and "Create it first",
though the function is there. That happens whenever a check, default, generated column or policy calls a function that takes an enum.
No step makes the restore succeed, short of giving the enum the oid that it had.
"""

import tempfile

import rig

USED = """
    CREATE TYPE stage AS ENUM ('packed', 'shipped');
    CREATE FUNCTION is_open(stage) RETURNS bool IMMUTABLE LANGUAGE sql AS $$ SELECT $1 = 'packed' $$;
    CREATE FUNCTION is_short(text) RETURNS bool IMMUTABLE LANGUAGE sql AS $$ SELECT length($1) < 9 $$
"""
TABLES = """
    CREATE TABLE control (stage stage CHECK (is_short(stage::text)));
    CREATE TABLE crate (stage stage CHECK (is_open(stage)));
    INSERT INTO control VALUES ('packed');
    INSERT INTO crate VALUES ('packed')
"""

with (
    tempfile.TemporaryDirectory() as folder,
    rig.Cluster("--archive", archive := f"{folder}/archive", hosts=3, segments_per_host=1) as old,
    rig.Cluster(hosts=3, segments_per_host=1, port=13000) as new,
):
    old.connect().execute(f"{USED}; {TABLES}")
    old.command("backup").check_returncode()
    new.connect().execute(f"CREATE TABLE other (n int); {USED}")
    control = new.command("restore", "--from", archive, "--table", "control")
    if control.returncode:
        rig.undecided(f"a function of text is not found either: {control.stderr}")
    done = new.command("restore", "--from", archive, "--table", "crate")
    rows = rig.attempt(new.connect(), "TABLE crate")
    rig.verdict(rows != [("packed",)], f"{done.stderr.strip()} {rows}")
