"""A stream of random statements from sqlsmith, made to get past the binder.

sqlsmith learns tables, operators and functions from pg_catalog, so it is pointed at a PostgreSQL that has the same
tables, and whose catalog shows only the operators and functions that Ledgerline binds. Nearly all of sqlsmith's
constants are NULL, which fold away, so most are replaced by awkward values.
"""

import re
import subprocess
from pathlib import Path

import psycopg

SCHEMA = (Path(__file__).parent / "schema.sql").read_text()

WORDS = ["", " ", "a", "%", "_\\", "(a|b)*", "dépôt", "日本語", "day", "epoch", "UTC", "America/New_York", "hex", "YYYY-MM-DD", "999D99", "1", "%s %I"]
TIMESTAMPS = ["2024-03-10 02:30", "0001-01-01", "200000-12-31 23:59:59.999999", "infinity", "-infinity"]
FLOATS = ["0", "-0", "0.5", "-1", "1e30", "1e-30", "NaN", "Infinity"]
VALUES = {
    "bool": ["true", "false"],
    "int2": ["0", "1", "-1", "32767", "-32768"],
    "int4": ["0", "1", "-1", "2", "1000", "2147483647", "-2147483648"],
    "int8": ["0", "1", "-1", "3", "9223372036854775807", "-9223372036854775808"],
    "float4": FLOATS,
    "float8": [*FLOATS, "1e308"],
    "numeric": ["0", "1", "-1.5", "0.000000000000000001", "12345.678", "9" * 38],
    "text": WORDS,
    "varchar": WORDS,
    "bpchar": WORDS,
    "bytea": ["", "\\x00ff", "abc"],
    "date": ["2024-02-29", "4713-01-01 BC", "5874897-12-31", "infinity"],
    "time": ["00:00", "12:34:56.789", "24:00"],
    "timestamp": TIMESTAMPS,
    "timestamptz": TIMESTAMPS,
    "interval": ["0", "1 day", "-1 month", "1 microsecond", "178000000 years"],
    "uuid": ["00000000-0000-0000-0000-000000000000"],
}

# Each row is a catalog, an oid in it, and a call of that operator or function.
CALLS = """
WITH known AS (SELECT array_agg(oid) AS types FROM pg_type WHERE typname = ANY(%s))
SELECT 'pg_operator', oid, format('NULL::%%s %%s NULL::%%s', oprleft::regtype, oprname, oprright::regtype)
FROM pg_operator, known WHERE ARRAY[oprleft, oprright, oprresult] <@ types
UNION ALL
SELECT 'pg_proc', oid,
       format('pg_catalog.%%I(%%s) %%s', proname, (SELECT string_agg('NULL::' || t::regtype, ', ') FROM unnest(proargtypes) AS t),
              CASE prokind WHEN 'w' THEN 'OVER ()' END)
FROM pg_proc, known WHERE (proargtypes::oid[] || prorettype) <@ types
"""


def prepare(postgres_dsn, ledgerline):
    """Gives both servers the tables, and cuts PostgreSQL's catalog down. Returns how many operators and functions are left."""
    ledgerline.execute(SCHEMA)
    with psycopg.connect(postgres_dsn, autocommit=True) as postgres:
        postgres.execute(re.sub(r" DISTRIBUTED [^;]*", "", SCHEMA))
        bound = [(catalog, oid) for catalog, oid, call in postgres.execute(CALLS, [list(VALUES)]).fetchall() if binds(ledgerline, call)]
        # The server finds its catalogs by oid, and sqlsmith by name.
        postgres.execute("SET allow_system_table_mods = on")
        for catalog in ["pg_operator", "pg_proc"]:
            oids = ", ".join(str(oid) for home, oid in bound if home == catalog)
            postgres.execute(f"ALTER TABLE {catalog} RENAME TO whole_{catalog}")
            postgres.execute(f"CREATE VIEW pg_catalog.{catalog} AS SELECT * FROM whole_{catalog} WHERE oid IN ({oids})")
    return len(bound)


def binds(ledgerline, call):
    try:
        return ledgerline.execute(f"SELECT {call}")
    except psycopg.DatabaseError as error:
        return error.sqlstate.startswith("22")


def statements(postgres_dsn, random):
    """Yields statements without end."""
    command = ["sqlsmith", f"--target={postgres_dsn}", "--dry-run", "--exclude-catalog", f"--seed={random.randrange(1 << 31)}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as sqlsmith:
        try:
            statement = ""
            for line in sqlsmith.stdout:
                statement += line
                if line.endswith(";\n"):
                    # Ledgerline has no MERGE, TABLESAMPLE or RETURNING.
                    if not statement.startswith("MERGE"):
                        yield sharpen(re.sub(r"tablesample \w+ \([\d.]+\)|\breturning\s[^;]*", "", statement), random)
                    statement = ""
            raise RuntimeError("sqlsmith has stopped")
        finally:
            sqlsmith.kill()


def sharpen(statement, random):
    def constant(null):
        values = VALUES.get(null[1])
        return f"cast('{random.choice(values)}' as \"{null[1]}\")" if values and random.random() < 0.8 else null[0]

    return re.sub(r'cast\(null as "?(\w+)"?\)', constant, statement)
