#!/usr/bin/env python3
"""Clients of all three coordinators define, change and drop a few objects at random, beside writes to them.

Their transactions overlap, and commit in any order or at once. A statement may fail, but not with an internal error.
After each round the catalog must be whole:
the coordinators show the same one, every relation can be read, its dump restores into a second cluster with the same rows
and dumps alike from there, and dropping the schemas leaves nothing. It exits with 1 otherwise.
"""

import argparse
import copy
import difflib
import random
import re
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import psycopg

sys.path.append(str(Path(__file__).resolve().parents[1]))

import servers

NUMBERS = range(24)
SCHEMAS = tuple(f"{name}{number}" for name in "ab" for number in NUMBERS)
ROLES = tuple(f"{name}{number}" for name in ("ann", "bob") for number in NUMBERS)
# What the words in braces stand for. Few names make for many races.
WORDS = {
    "schema": ("a#",) * 5 + ("b#",),
    "column": ("x", "y", "z"),
    "type": ("int", "bigint", "numeric(10, 2)"),
    "n": "123",
    "drop": ("", "CASCADE", "CASCADE"),
    "role": ("ann#", "bob#"),
    "constraint": ("c1", "c2"),
    "t": ("t1", "t2", "t2", "t3"),
    "p": ("p1", "p1", "p2"),
    "v": ("v1", "v2", "v3"),
    "m": ("m1",),
    "s": ("s1", "s1", "s2"),
    "f": ("f1", "f1", "f2"),
    "table": ("{schema}.{t}",),
    "parent": ("{schema}.{p}",),
    "stored": ("{table}", "{table}", "{parent}"),
    "view": ("{schema}.{v}",),
    "read": ("{stored}", "{stored}", "{view}", "{schema}.{m}"),
    "sequence": ("{schema}.{s}",),
    "function": ("{schema}.{f}",),
    "value": ("{column}", "{column}", "{function}(id)", "id + {n}"),
    "default": ("{n}", "nextval('{sequence}')", "{function}({n})"),
    "bounds": ("FOR VALUES FROM (0) TO (50)", "FOR VALUES FROM (50) TO (100)", "DEFAULT"),
}
STATEMENTS = """
    CREATE SCHEMA IF NOT EXISTS {schema}
    DROP SCHEMA b# {drop}
    CREATE TABLE {table} (id int NOT NULL, x int, y int) DISTRIBUTED BY (id)
    CREATE TABLE {table} (id serial PRIMARY KEY, x int DEFAULT {default}, y int)
    CREATE TABLE {table} (LIKE {stored} INCLUDING ALL)
    CREATE TABLE {table} AS SELECT id, {value} AS x FROM {read}
    CREATE TABLE {parent} (id int NOT NULL, x int, y int) PARTITION BY RANGE (id)
    CREATE TABLE {table} PARTITION OF {parent} {bounds}
    ALTER TABLE {parent} ATTACH PARTITION {table} {bounds}
    ALTER TABLE {parent} DETACH PARTITION {table}
    ALTER TABLE {stored} ADD COLUMN {column} {type} DEFAULT {default}
    ALTER TABLE {stored} DROP COLUMN {column} {drop}
    ALTER TABLE {stored} RENAME COLUMN {column} TO {column}
    ALTER TABLE {stored} ALTER COLUMN {column} TYPE {type}
    ALTER TABLE {stored} ALTER COLUMN {column} SET DEFAULT {default}
    ALTER TABLE {stored} ALTER COLUMN {column} SET NOT NULL
    ALTER TABLE {stored} ALTER COLUMN {column} DROP NOT NULL
    ALTER TABLE {stored} ADD CONSTRAINT {constraint} CHECK ({value} <> -1)
    ALTER TABLE {stored} ADD CONSTRAINT {constraint} UNIQUE (id)
    ALTER TABLE {stored} ADD CONSTRAINT {constraint} FOREIGN KEY ({column}) REFERENCES {stored} (id)
    ALTER TABLE {stored} DROP CONSTRAINT {constraint} {drop}
    ALTER TABLE {stored} SET DISTRIBUTED BY (id)
    ALTER TABLE {stored} SET SCHEMA {schema}
    ALTER TABLE {stored} OWNER TO {role}
    ALTER TABLE {table} RENAME TO {t}
    CREATE INDEX ON {stored} ({column})
    COMMENT ON COLUMN {read}.{column} IS '{n}'
    DROP TABLE {stored} {drop}
    TRUNCATE {stored} {drop}
    CREATE OR REPLACE VIEW {view} AS SELECT id, ({value})::int AS x FROM {read}
    CREATE OR REPLACE VIEW {view} AS SELECT id, (SELECT max({column}) FROM {read})::int AS x FROM {read}
    ALTER VIEW {view} RENAME TO {v}
    ALTER VIEW {view} SET SCHEMA {schema}
    DROP VIEW {view} {drop}
    CREATE MATERIALIZED VIEW {schema}.{m} AS SELECT id, {value} AS x FROM {read} WITH NO DATA
    REFRESH MATERIALIZED VIEW {schema}.{m}
    DROP MATERIALIZED VIEW {schema}.{m} {drop}
    CREATE SEQUENCE {sequence}
    ALTER SEQUENCE {sequence} OWNED BY {stored}.{column}
    ALTER SEQUENCE {sequence} RENAME TO {s}
    ALTER SEQUENCE {sequence} SET SCHEMA {schema}
    DROP SEQUENCE {sequence} {drop}
    CREATE OR REPLACE FUNCTION {function}(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 + {n}'
    CREATE OR REPLACE FUNCTION {function}(int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN $1; END'
    ALTER FUNCTION {function}(int) RENAME TO {f}
    ALTER FUNCTION {function}(int) OWNER TO {role}
    DROP FUNCTION {function}(int) {drop}
    CREATE ROLE {role}
    DROP ROLE {role}
    DROP OWNED BY {role} {drop}
    GRANT SELECT ON {read} TO {role}
    REVOKE ALL ON {read} FROM {role}
    INSERT INTO {stored} (id) VALUES ({n}), (5{n})
    INSERT INTO {stored} (id) VALUES ({n}{n})
    UPDATE {stored} SET {column} = {n}
    DELETE FROM {stored} WHERE id = {n}
    SELECT count(*) FROM {read}
    ANALYZE {stored}
""".strip().split("\n    ")
FIRST = """CREATE SCHEMA a#; CREATE SCHEMA b#; CREATE ROLE ann#; CREATE ROLE bob#; CREATE SEQUENCE a#.s1;
    CREATE FUNCTION a#.f1(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1';
    CREATE TABLE a#.p1 (id int NOT NULL, x int, y int) PARTITION BY RANGE (id);
    CREATE TABLE a#.t1 PARTITION OF a#.p1 FOR VALUES FROM (0) TO (50);
    CREATE TABLE a#.t2 (id int NOT NULL, x int, y int); INSERT INTO a#.p1 VALUES (1, 2, 3); INSERT INTO a#.t2 VALUES (64, 5, 6);
    CREATE VIEW a#.v1 AS SELECT id, id AS x FROM a#.t2; CREATE VIEW a#.v2 AS SELECT 1 AS id, 2 AS x"""
USES = [it for it in STATEMENTS if re.search(r"\{(value|default|read)\}|REFERENCES|OWNED BY \{s|ATTACH|PARTITION OF|LIKE|OWNER", it)]
BREAKS = [it for it in STATEMENTS if re.search("DROP|RENAME|TYPE|SET SCHEMA|DETACH|REPLACE", it)]
TRIES = 12
RACES_IN_A_SCHEMA = 2
RELATIONS = f"""SELECT c.oid::regclass::text, relkind::text FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE nspname IN {SCHEMAS} AND relkind IN ('r', 'p', 'v') ORDER BY 1"""
NOT_POPULATED = "55000"


def fill(template, dice, drawn):
    """A word is mostly what it was first `drawn` as, so that the statements of a race meet."""

    def word(match):
        fresh = dice.choice(WORDS[match[1]])
        return fill(drawn.setdefault(match[1], fresh) if dice.random() < 0.85 else fresh, dice, drawn)

    return re.sub(r"\{(\w+)\}", word, template)


def attempt(session, statement, outcomes, problems):
    """Whether it succeeded."""
    try:
        session.execute(statement)
        outcomes["done"] += 1
        return True
    except psycopg.Error as error:
        outcomes[error.sqlstate] += 1
        if error.sqlstate is None or error.sqlstate[:2] in ("XX", "57", "58", "08", "53"):
            problems.append(f"{statement}: {error.sqlstate} {error}")
        return False


def race(sessions, dice, number, outcomes, problems):
    """Each session makes a change that the others cannot yet see, and then all commit. Returns what was committed."""
    made, drawn = {}, {}
    for session, statements in zip(sessions, dice.sample((USES, BREAKS, STATEMENTS), 3)):
        session.execute(dice.choice(("BEGIN", "BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ")) + "; SAVEPOINT trying")
        for _ in range(TRIES):
            statement = fill(dice.choice(statements), dice, drawn).replace("#", str(number))
            if attempt(session, statement, outcomes, problems):
                made[session] = statement
                break
            session.execute("ROLLBACK TO trying")
    order = dice.sample(sessions, len(sessions))
    with ThreadPoolExecutor(dice.choice((1, len(sessions)))) as pool:
        has_committed = list(pool.map(lambda session: attempt(session, "COMMIT", outcomes, problems), order))
    return "; ".join(made[session] for session, yes in zip(order, has_committed) if yes and session in made)


def races(cluster, seed, number):
    """A few races, over schemas and roles whose names end in `number`."""
    dice, outcomes, problems = random.Random(f"{seed} {number}"), Counter(), []
    # The sessions take turns, so one that waited for another's lock would wait for ever.
    options = {"autocommit": True, "prepare_threshold": None, "options": "-c lock_timeout=20ms -c statement_timeout=60s"}
    with psycopg.connect(cluster.dsn, autocommit=True) as session:
        session.execute(FIRST.replace("#", str(number)))
    with ExitStack() as stack:
        sessions = [stack.enter_context(psycopg.connect(place, **options)) for place in coordinators(cluster)]
        committed = [race(sessions, dice, number, outcomes, problems) for _ in range(RACES_IN_A_SCHEMA)]
    return outcomes, problems, " | ".join(committed)


def coordinators(cluster):
    named = psycopg.conninfo.conninfo_to_dict(cluster.dsn)
    places = zip(named["host"].split(","), named["port"].split(","))
    return [psycopg.conninfo.make_conninfo(cluster.dsn, host=host, port=port) for host, port in places]


def dump(dsn):
    done = subprocess.run(["pg_dump", "--schema-only", dsn], capture_output=True, text=True)
    return [line for line in (done.stdout + done.stderr).splitlines() if "restrict " not in line]


def differences(what, these, those):
    lines = list(difflib.unified_diff(these, those, lineterm=""))
    return ["\n".join([what, *lines[:40]])] if lines else []


def read_all(session, problems):
    """The rows of every table. Views are only read, since a restore refreshes the materialized ones."""
    rows = []
    for name, kind in session.execute(RELATIONS).fetchall():
        try:
            found = session.execute(f"SELECT * FROM {name}").fetchall()
            rows += [f"{name}: {sorted(map(str, found))}"] * (kind != "v")
        except psycopg.Error as error:
            if error.sqlstate != NOT_POPULATED:
                problems.append(f"reading {name}: {error.sqlstate} {error}")
    return rows


def clear(session):
    session.execute(f"DROP SCHEMA IF EXISTS {', '.join(SCHEMAS)} CASCADE; DROP ROLE IF EXISTS {', '.join(ROLES)}")


def check(cluster, spare):
    problems = []
    first, *others = map(dump, coordinators(cluster))
    for other in others:
        problems += differences("two coordinators show different catalogs", first, other)
    with psycopg.connect(cluster.dsn, autocommit=True) as session, psycopg.connect(spare.dsn, autocommit=True) as restored:
        rows = read_all(session, problems)
        restored.execute("; ".join(f"CREATE ROLE {role}" for role in ROLES))
        whole = subprocess.run(["pg_dump", cluster.dsn], capture_output=True, text=True)
        restore = subprocess.run(["psql", "-qX", "-v", "ON_ERROR_STOP=1", spare.dsn], input=whole.stdout, capture_output=True, text=True)
        if whole.returncode or restore.returncode:
            problems.append(f"the dump did not restore: {whole.stderr}{restore.stderr}")
        else:
            problems += differences("the restored catalog differs", first, dump(spare.dsn))
            problems += differences("the restored rows differ", rows, read_all(restored, problems))
        clear(restored)
        clear(session)
    return problems + differences("something is left after dropping all", dump(spare.dsn), dump(cluster.dsn))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    servers.add_cluster_options(parser)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=20)
    args = parser.parse_args()
    spare_args = copy.copy(args)
    spare_args.dir, spare_args.port = None, str(int(args.port) + 2000)
    totals, has_failed = Counter(), False
    with servers.ledgerline(args) as cluster, servers.ledgerline(spare_args) as spare, ThreadPoolExecutor(4) as pool:
        for seed in range(args.seed, args.seed + args.rounds):
            outcomes, problems, committed = zip(*pool.map(lambda number: races(cluster, seed, number), NUMBERS))
            totals = sum(outcomes, totals)
            if problems := sum(problems, []) + check(cluster, spare):
                has_failed = True
                print(f"seed {seed}:", *problems, "after these commits:", *committed, sep="\n", flush=True)
        print(dict(totals.most_common()), *cluster.panics(), sep="\n")
        sys.exit(has_failed or bool(cluster.panics()) or not cluster.check_processes())


if __name__ == "__main__":
    main()
