"""A commit gives 40001 if what it drops, or derives rights from, has been changed beside it. Harmless pairs both commit."""

import rig

TABLE = "CREATE TABLE t{n} (id int) DISTRIBUTED BY (id) PARTITION BY RANGE (id) (PARTITION low START (0) END (10))"
FUNCTION = "CREATE FUNCTION f{n}() RETURNS int LANGUAGE sql AS 'SELECT 1'"
ADD = "ALTER TABLE t{n} ADD PARTITION high START (10) END (20)"
SPLIT = "ALTER TABLE t{n} SPLIT PARTITION low AT (5) INTO (PARTITION least, PARTITION low)"
DEFAULTS = "CREATE SCHEMA s{n}; ALTER DEFAULT PRIVILEGES IN SCHEMA s{n} GRANT SELECT ON TABLES TO guest"
# Each has what to make first, and two statements that take no lock against each other.
CONFLICTING = [
    ("CREATE DATABASE d{n}", "DROP DATABASE d{n}", "ALTER DATABASE d{n} RENAME TO e{n}"),
    ("CREATE ROLE r{n}", "DROP ROLE r{n}", "ALTER ROLE r{n} RENAME TO q{n}"),
    ("CREATE ROLE r{n}", "DROP ROLE r{n}", "ALTER ROLE r{n} SUPERUSER"),
    (TABLE, ADD, "REVOKE ALL ON t{n} FROM analyst"),
    (TABLE, SPLIT, "REVOKE ALL ON t{n}_1_prt_low FROM analyst"),
    (TABLE, SPLIT, "CREATE POLICY few ON t{n}_1_prt_low USING (id = 1)"),
    (DEFAULTS, "CREATE TABLE s{n}.t (id int)", "ALTER DEFAULT PRIVILEGES IN SCHEMA s{n} REVOKE SELECT ON TABLES FROM guest"),
]
HARMLESS = [
    (TABLE, ADD, "GRANT SELECT ON t{n} TO guest"),
    ("CREATE ROLE r{n}; CREATE ROLE q{n} IN ROLE r{n}", "DROP ROLE r{n}", "DROP ROLE q{n}"),
    (DEFAULTS, "CREATE TABLE s{n}.t (id int)", "ALTER DEFAULT PRIVILEGES IN SCHEMA s{n} GRANT INSERT ON TABLES TO guest"),
]
# A rename that an older snapshot does not show.
RENAMED = [
    ("CREATE DATABASE d{n}", "DATABASE d{n}"),
    ("CREATE SCHEMA s{n}", "SCHEMA s{n}"),
    ("CREATE TABLE t{n} (id int)", "TABLE t{n}"),
    ("CREATE VIEW v{n} AS SELECT 1", "VIEW v{n}"),
    ("CREATE SEQUENCE c{n}", "SEQUENCE c{n}"),
    ("CREATE TYPE y{n} AS ENUM ('a')", "TYPE y{n}"),
    (FUNCTION, "FUNCTION f{n}()"),
]

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    one, other = cluster.connect(), cluster.connect()
    one.execute("CREATE ROLE analyst; CREATE ROLE guest; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO analyst")
    wrong, n = [], 0
    for pairs, expected in ((CONFLICTING, "40001"), (HARMLESS, "COMMIT")):
        for setup, *pair in pairs:
            for first, second in (pair, reversed(pair)):
                n += 1
                one.execute(setup.format(n=n))
                one.execute("BEGIN; " + first.format(n=n))
                other.execute(second.format(n=n))
                if (outcome := rig.attempt(one, "COMMIT")) != expected:
                    wrong.append((first, second, outcome))
    for setup, name in RENAMED:
        n += 1
        one.execute(setup.format(n=n))
        one.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM pg_class")
        other.execute(f"ALTER {name} RENAME TO renamed{n}".format(n=n))
        outcomes = rig.attempt(one, f"DROP {name}".format(n=n)), rig.attempt(one, "COMMIT")
        if "40001" not in outcomes:
            wrong.append((name, outcomes))
    rig.verdict(bool(wrong), f"these ended otherwise than they should: {wrong}")
