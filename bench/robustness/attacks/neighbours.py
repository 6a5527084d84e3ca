"""Sessions that each once took a process past its cap, or stopped all the others. The reproductions of the `neighbours` causes,
in crates/cli/tests/bugs/causes.toml, show them one at a time.

Each hog is a function of a connection. It may fail, but only cleanly, and most go on until somebody ends their session.
"""

import struct
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Callable

import psycopg
import pyarrow
import pyarrow.parquet

ROLE = "hog"
# The superuser holds this advisory lock for as long as the hogs run.
GATE = 1

SETUP = f"""
    CREATE SCHEMA pen; SET search_path = pen;
    CREATE TABLE tiny AS SELECT n, n AS k FROM generate_series(1, 10) n DISTRIBUTED BY (n);
    CREATE TABLE numbers AS SELECT n FROM generate_series(1, 500000) n DISTRIBUTED BY (n);
    CREATE TABLE note AS SELECT 1 AS id, repeat('a', 1000000) AS body DISTRIBUTED BY (id);
    CREATE TABLE trough ({", ".join(f"c{n} text" for n in range(20))}) DISTRIBUTED RANDOMLY;
    CREATE TABLE lists (v int[]) DISTRIBUTED RANDOMLY;
    CREATE TABLE texts (v text) DISTRIBUTED RANDOMLY;
    CREATE FUNCTION endless(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN LOOP n := (n + 1) % 7; END LOOP; END';
    CREATE FUNCTION deep(x int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN deep(x - 1){" + 1" * 300}; END';
    CREATE ROLE {ROLE} LOGIN; GRANT pg_read_server_files TO {ROLE};
    GRANT ALL ON SCHEMA pen TO {ROLE}; GRANT ALL ON ALL TABLES IN SCHEMA pen TO {ROLE}"""

LONG = "DECLARE s text := repeat('x', 15000000); BEGIN"
COPIES = ", ".join(["s"] * 100)
SLOW = "regexp_count(repeat('a', 1000000), 'a(.*z)?')"
JOINS = "FROM tiny t0 " + " ".join(f"JOIN tiny t{n} ON t{n}.k = t{n - 1}.n" for n in range(1, 6))
DAYS = "DISTRIBUTED BY (c0) PARTITION BY RANGE (c1) (START (0) END (3650) EVERY (1))"


@dataclass
class Hog:
    sessions: int
    run: Callable[[psycopg.Connection], None]


def statements(*texts):
    def run(connection):
        for text in texts:
            connection.execute(text)

    return run


def sit(connection):
    """Keeps all that the session has, until it is ended."""
    while True:
        time.sleep(0.5)
        connection.pgconn.consume_input()


def hoard(first, repeated):
    """Takes more until it is refused, and then keeps it."""

    def run(connection):
        connection.execute(first)
        try:
            for n in range(6000):
                connection.execute(repeated(n))
        except (psycopg.errors.OutOfMemory, psycopg.errors.DiskFull, psycopg.errors.ProgramLimitExceeded):
            pass
        sit(connection)

    return run


def bind_jsonb(connection):
    sql = "SELECT " + ", ".join(["%s::jsonb IS NULL"] * 100)
    connection.execute(sql, ["[%s]" % ",".join(["1e131000"] * 120)] * 100)


def send_ahead(connection):
    with connection.pipeline():
        connection.execute(f"SELECT pg_advisory_lock({GATE})")
        for _ in range(5):
            connection.execute("--".ljust((256 << 10) - 1, "x"))


def trickle_rows(connection):
    with connection.cursor().copy("COPY trough FROM STDIN") as copy:
        for _ in range(25):
            copy.write((b"\t".join([b"abcdefgh"] * 20) + b"\n") * 6000)
        while True:
            copy.write(b"\t" * 19 + b"\n")
            time.sleep(0.5)


def uncommitted(tables, columns):
    definitions = ", ".join(f"c{n} int" for n in range(columns))
    return statements("BEGIN", *(f"CREATE TEMP TABLE t{n} ({definitions}) {DAYS}" for n in range(tables)), "SELECT pg_sleep(3600)")


def held_cursor(value, rows=1):
    return lambda n: f"DECLARE c{n} CURSOR WITH HOLD FOR SELECT {value} FROM generate_series(1, {rows}) n"


HOGS = {
    # Memory.
    "perform": Hog(1, statements(f"DO $$ {LONG} PERFORM {COPIES}; END $$")),
    "raise": Hog(1, statements(f"DO $$ {LONG} RAISE NOTICE '{'% ' * 100}', {COPIES}; END $$")),
    "using": Hog(1, statements(f"DO $$ {LONG} EXECUTE 'SELECT 1' USING {COPIES}; END $$")),
    "foreach": Hog(1, statements(
        "DO $$ DECLARE x bool; a bool[] := (SELECT array_agg(NULL::bool) FROM generate_series(1, 3000000)); BEGIN "
        f"{'FOREACH x IN ARRAY a LOOP ' * 16} RETURN; {'END LOOP; ' * 16} END $$")),
    "jsonb": Hog(1, bind_jsonb),
    "send_ahead": Hog(200, send_ahead),
    "notices": Hog(100, statements("""DO $$ DECLARE s text := repeat('x', 1000); BEGIN
        FOR n IN 1 .. 2000 LOOP RAISE NOTICE '%', s USING DETAIL = s, HINT = s; END LOOP; PERFORM pg_sleep(3600); END $$""")),
    "wide_definitions": Hog(4, uncommitted(tables=1, columns=600)),
    "many_definitions": Hog(10, uncommitted(tables=8, columns=2)),
    "parquet_lists": Hog(1, statements("COPY lists FROM 'lists.parquet' (FORMAT parquet)")),
    "parquet_prefixes": Hog(1, statements("COPY texts FROM 'prefixes.parquet' (FORMAT parquet)")),
    "parquet_nested": Hog(1, statements("COPY texts FROM 'nested.parquet' (FORMAT parquet)")),
    "recursion": Hog(4, statements("SELECT deep(n) FROM generate_series(1, 2) n")),
    "savepoints": Hog(100, hoard(f"BEGIN; SET app.filler = '{'x' * 60000}'", lambda _: "SAVEPOINT a;" * 20)),
    # Threads.
    "calls": Hog(20, statements("SELECT sum(endless(n)) FROM numbers")),
    "blocks": Hog(20, statements("DO 'DECLARE x int; BEGIN x := endless(1); END'")),
    "binding": Hog(8, statements("SELECT 1 FROM tiny ORDER BY " + ",".join(f"n+{item}" for item in range(55_000)))),
    "limit": Hog(8, statements(f"SELECT 1 LIMIT {SLOW}")),
    "constant": Hog(8, statements(f"SELECT {SLOW}")),
    "regex": Hog(8, statements("SELECT length(regexp_replace(body, 'a(.*z)?', 'b', 'g')) FROM note")),
    "frames": Hog(1, statements("""SELECT max(length(s)) FROM
        (SELECT string_agg('', '') OVER (ORDER BY n ROWS BETWEEN 500000 PRECEDING AND 500000 FOLLOWING) s FROM numbers) x""")),
    "string": Hog(1, statements("ABORT;" * 150_000 + "SELECT pg_sleep(3600)")),
    "cursor_calls": Hog(2, statements("BEGIN; DECLARE c CURSOR FOR SELECT endless(n) FROM generate_series(1, 10) n; FETCH c")),
    "misjudged": Hog(300, statements(f"SELECT pg_sleep(3600 + t0.n) {JOINS}")),
    # Shared things.
    "copy_streams": Hog(8, trickle_rows),
    "long_list": Hog(1, statements(f"SELECT pg_sleep(3600) FROM tiny WHERE n IN ({', '.join(map(str, range(270_000)))})")),
    "descriptors": Hog(1, hoard("SELECT", lambda n: held_cursor("repeat('x', 900000)" if n < 200 else "1")(n))),
    "idle_cursors": Hog(2, hoard("SELECT", held_cursor("repeat(md5(n::text), 32)", rows=10_000))),
    "runaway_spill": Hog(1, statements("""SELECT max(r) FROM
        (SELECT rank() OVER (ORDER BY md5((n::bigint * m)::text)) AS r FROM numbers, generate_series(1, 100000) m) x""")),
    "long_plan": Hog(1, statements(f"SELECT pg_sleep(3600 + length(body)) FROM note WHERE body <> '{'y' * 12_000_000}'")),
    "second_chance": Hog(1, statements("SELECT " + ", ".join(f"repeat(k::text, 15000000 + {n})" for n in range(20)) + " FROM tiny WHERE n = 1")),
}


def write_files(folder):
    """Valid Parquet files that grow a thousandfold when they are read, and one whose schema is nested a million deep."""
    offsets = pyarrow.array(range(0, 8193 * 10000, 10000), pyarrow.int32())
    lists = pyarrow.ListArray.from_arrays(offsets, pyarrow.repeat(pyarrow.scalar(0, pyarrow.int32()), 8192 * 10000))
    pyarrow.parquet.write_table(pyarrow.table({"v": lists}), Path(folder, "lists.parquet"))
    prefixed = pyarrow.table({"v": [f"{'x' * 100000}{n}" for n in range(8192)]})
    pyarrow.parquet.write_table(prefixed, Path(folder, "prefixes.parquet"), use_dictionary=False, column_encoding="DELTA_BYTE_ARRAY")
    root, group, leaf = b"\x48\x01r\x15\x02\x00", b"\x35\x00\x18\x01g\x15\x02\x00", b"\x15\x02\x25\x00\x18\x01s\x00"
    # The header counts 1,000,002 elements.
    footer = b"\x15\x02\x19\xfc\xc2\x84\x3d" + root + group * 1_000_000 + leaf + b"\x16\x00\x19\x0c\x00"
    Path(folder, "nested.parquet").write_bytes(b"PAR1" + footer + struct.pack("<I", len(footer)) + b"PAR1")
