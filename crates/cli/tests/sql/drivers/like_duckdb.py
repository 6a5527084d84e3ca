"""Talks to a server as DuckDB's `postgres` extension does, by its source at 5c858d1, and prints what it learns.

The statements are not its text, but they use each catalog column, function, clause and format that its ATTACH, its scans
and its INSERT, UPDATE and DELETE do.
"""

import struct
import sys
from collections.abc import Sequence

import psycopg

KINDS = "relkind IN ('r', 'v', 'm', 'f', 'p')"
RELATIONS = "pg_class c JOIN pg_namespace n ON n.oid = relnamespace AND n.nspname IN ('pond')"
CATALOG = [
    "SELECT version() LIKE 'PostgreSQL 15.%', (SELECT count(*) FROM pg_settings WHERE name LIKE 'rds%')",
    """SELECT num_nulls(datcollate, datctype, current_setting('TimeZone')), datlocprovider::text, pg_encoding_to_char(encoding)
       FROM pg_database WHERE datname = current_database()""",
    "SELECT nspname FROM pg_namespace WHERE nspname IN ('pond') ORDER BY oid",
    f"""SELECT relname, relpages >= -1, attnum, attname, typname, tn.nspname, atttypid, atttypmod, attndims, attnotnull,
            CASE WHEN attgenerated <> '' THEN 'g' WHEN attidentity <> '' OR atthasdef THEN 'd' END, relkind = 'p' OR relhassubclass,
            of_column.description, of_table.description, NULL AS key_kind, NULL
        FROM {RELATIONS} JOIN pg_attribute ON attrelid = c.oid JOIN pg_type t ON t.oid = atttypid
        JOIN pg_namespace tn ON tn.oid = typnamespace
        LEFT JOIN pg_description of_column ON of_column.objoid = c.oid AND of_column.objsubid = attnum
        LEFT JOIN pg_description of_table ON of_table.objoid = c.oid AND of_table.objsubid = 0 WHERE {KINDS} AND attnum > 0
        UNION ALL SELECT relname, {"NULL, " * 13} contype, conkey
        FROM {RELATIONS} JOIN pg_constraint ON conrelid = c.oid WHERE {KINDS} AND contype IN ('p', 'u')
        ORDER BY relname, attnum, key_kind""",
    "SELECT enumtypid, typname, enumlabel FROM pg_enum JOIN pg_type t ON t.oid = enumtypid ORDER BY enumsortorder",
    f"""SELECT t.typname, attname, field.typname FROM {RELATIONS} JOIN pg_type t ON typrelid = c.oid
        JOIN pg_attribute ON attrelid = t.typrelid JOIN pg_type field ON field.oid = atttypid
        WHERE {KINDS} AND t.typtype = 'c' AND attnum > 0 AND NOT attisdropped ORDER BY t.oid, attnum""",
    "SELECT tablename, indexname FROM pg_indexes JOIN pg_namespace ON nspname = schemaname WHERE nspname = 'pond' ORDER BY 2",
    "SELECT pg_current_snapshot() IS NOT NULL, pg_database_size(current_database()) > 0",
]
CATALOG_VERSION = f"""SELECT c.xmin::text,
    (SELECT string_agg(a.xmin::text, ',' ORDER BY attnum) FROM pg_attribute a WHERE attrelid = c.oid),
    (SELECT string_agg(k.xmin::text, ',' ORDER BY k.oid) FROM pg_constraint k WHERE conrelid = c.oid),
    (SELECT string_agg(d.xmin::text, ',' ORDER BY objsubid) FROM pg_description d WHERE objoid = c.oid AND classoid = 'pg_class'::regclass)
    FROM {RELATIONS} WHERE {KINDS} ORDER BY c.oid"""
HAS_WRITTEN = "SELECT pg_current_xact_id_if_assigned() IS NOT NULL"
PAGES_PER_TASK = 1000
LAST_PAGE = 2**32 - 1

Fields = list[bytes | None]


def begin(options: str = "") -> psycopg.Connection:
    session = psycopg.connect(sys.argv[1], autocommit=True, prepare_threshold=None)
    session.execute(f"BEGIN TRANSACTION ISOLATION LEVEL REPEATABLE READ {options}")
    return session


def scan(session: psycopg.Connection, columns: str, table: str, rest: str = "", pages: Sequence[int] = (0, LAST_PAGE)) -> list[Fields]:
    query = f"""SELECT {columns} FROM "pond"."{table}" WHERE ctid BETWEEN '({pages[0]},0)'::tid AND '({pages[1]},0)'::tid {rest}"""
    with session.cursor().copy(f'COPY ({query}) TO STDOUT (FORMAT "binary");') as copy:
        return [[None if field is None else bytes(field) for field in row] for row in copy.rows()]


def places(session: psycopg.Connection, table: str, condition: str) -> list[tuple[str, int]]:
    """A `ctid` is read as two signed numbers, and goes back as text."""
    rows = scan(session, "ctid, tableoid::BIGINT", table, f"AND {condition}")
    return [("({},{})".format(*struct.unpack(">ih", ctid or b"")), int.from_bytes(oid or b"")) for ctid, oid in rows]


def read_in_parallel() -> None:
    main = begin("READ ONLY")
    snapshot = main.execute("SELECT pg_export_snapshot()").fetchall()[0][0]
    owner.execute("DELETE FROM pond.duck WHERE id = 1")
    rows = []
    for pages in (0, PAGES_PER_TASK), (PAGES_PER_TASK, LAST_PAGE):
        worker = begin("READ ONLY")
        worker.execute(f"SET TRANSACTION SNAPSHOT '{snapshot}'")
        worker.execute("SET statement_timeout=600000; SET idle_in_transaction_session_timeout=600000")
        worker.execute("SET LOCAL TimeZone = 'UTC'; SET LOCAL DateStyle = 'ISO'")
        pushed_down = """AND "name" >= 'd' COLLATE "C" AND "id" IN (1, 2)"""
        rows += scan(worker, '"id", "name", "kg", "seen", "rings", NULL', "duck", pushed_down, pages)
        worker.execute("ROLLBACK")
        worker.execute("DISCARD ALL")
    print(sorted(rows, key=repr), len(scan(main, "NULL", "flight", "LIMIT 3")))
    main.execute("COMMIT")


def write(table: str) -> None:
    session = begin()
    print(session.execute(HAS_WRITTEN).fetchall())
    with session.cursor().copy(f'COPY "pond"."{table}" ("id", "name") FROM STDIN (FORMAT BINARY)') as copy:
        copy.set_types(["int4", "text"])
        copy.write_row((15, "new"))
    session.execute('CREATE LOCAL TEMPORARY TABLE changes("name" VARCHAR, place VARCHAR, holder OID) ON COMMIT DROP;')
    print(session.execute("SELECT nspname LIKE 'pg_temp%' FROM pg_namespace WHERE oid = pg_my_temp_schema()").fetchall())
    changed = places(session, table, '"id" > 7')
    with session.cursor().copy("COPY \"changes\" FROM STDIN (FORMAT TEXT, NULL '\b')") as copy:
        copy.write("".join(f"\b\t{ctid}\t{oid}\n" for ctid, oid in changed))
    same_row = f'"{table}".ctid=place::TID AND "{table}".tableoid=changes.holder'
    print(session.execute(f'UPDATE "pond"."{table}" SET "name" = changes."name" FROM changes WHERE {same_row}').rowcount)
    doomed = places(session, table, '"id" IN (3, 4, 12)')
    for holder in sorted({oid for _, oid in doomed}):
        listed = ",".join(f"'{ctid}'" for ctid, oid in doomed if oid == holder)
        print(session.execute(f"""DELETE FROM "pond".{table} WHERE tableoid = '{holder}'::oid AND ctid IN ({listed})""").rowcount)
    print(session.execute(HAS_WRITTEN).fetchall())
    session.execute("COMMIT")
    print(session.execute(f"SELECT id, name FROM pond.{table} ORDER BY id").fetchall())


owner = psycopg.connect(sys.argv[1], autocommit=True)
owner.execute("""CREATE SCHEMA pond;
    CREATE TABLE pond.duck (id serial PRIMARY KEY, name varchar(9), kg numeric(5, 2) DEFAULT 1.5, seen timestamptz, rings int[]);
    CREATE TABLE pond.flight (id int, name text) PARTITION BY RANGE (id);
    CREATE TABLE pond.near PARTITION OF pond.flight FOR VALUES FROM (0) TO (10);
    CREATE TABLE pond.far PARTITION OF pond.flight DEFAULT;
    CREATE VIEW pond.heavy AS SELECT id, kg FROM pond.duck;
    COMMENT ON TABLE pond.duck IS 'Ducks'; COMMENT ON COLUMN pond.duck.kg IS 'Weight';
    INSERT INTO pond.duck (name, seen, rings) SELECT 'd' || n, '2024-01-01Z', ARRAY[n, NULL] FROM generate_series(1, 12) n ORDER BY n;
    INSERT INTO pond.duck SELECT FROM generate_series(1, 1);
    INSERT INTO pond.flight SELECT id, name FROM pond.duck""")
with begin() as attached:
    results = attached.execute(";".join(CATALOG))
    for _ in CATALOG:
        print(*results.fetchall(), sep="\n")
        results.nextset()
versions = [owner.execute(CATALOG_VERSION).fetchall() for _ in range(2)]
owner.execute("ALTER TABLE pond.flight ADD miles int")
print(versions[0] == versions[1] != owner.execute(CATALOG_VERSION).fetchall())
read_in_parallel()
write("duck")
write("flight")
