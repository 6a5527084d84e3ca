"""Prints the fields of errors, and the bytes of text under each client encoding, as libpq gives them."""

import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import psycopg

MISTAKES = [
    "SELECT 'é', nope FROM lane",
    "SELECT 'ü'; /* ß */ SELECT 1 FROM lane l JOIN nowhere ON true",
    "SELECT 1;\nSELECT 'é' FORM lane",
    "SELECT 1 +",
    "SELECT 'é', 'unfinished",
    "SELECT id FROM lane WHERE name + 1 > 0",
    "SELECT (SELECT nosuch(id)) FROM lane",
    "SELECT * FROM nosuch(1)",
    "SELECT id FROM lane, trip",
    "SELECT 1, 'x'::int",
    "SELECT * FROM lane WHERE id = 'x'",
    "SELECT * FROM lane WHERE count(*) > 1",
    "SELECT 1 / 0",
    "UPDATE nowhere SET a = 1",
    "DO 'BEGIN PERFORM nope FROM lane; END'",
    "INSERT INTO lane VALUES (1, 'again')",
    "INSERT INTO lane VALUES (2, NULL)",
    "INSERT INTO lane VALUES (-2, 'below')",
    "INSERT INTO trip VALUES (7)",
    "DELETE FROM lane",
    "ALTER TABLE lane ADD CONSTRAINT far CHECK (id > 5)",
    "ALTER TABLE trip ALTER id SET NOT NULL",
    *Path(__file__).with_name("mistakes.txt").read_text().splitlines(),
]
SAMPLES = {"LATIN1": "Århus ÿ", "WIN1252": "€5 – Œ", "LATIN2": "Łódź", "WIN1251": "Київ", "SJIS": "表ソ東京", "GBK": "北京", "BIG5": "臺北"}


@contextmanager
def reporting(what: str) -> Iterator[None]:
    try:
        yield
    except psycopg.Error as error:
        it = error.diag
        print(repr(what), it.sqlstate, it.statement_position, it.schema_name, it.table_name, it.column_name, it.constraint_name)
    else:
        raise AssertionError(f"{what} did not fail")


def speak(dsn: str, encoding: str, text: str) -> None:
    connection = psycopg.connect(dsn, autocommit=True, client_encoding=encoding)
    cursor = connection.cursor()
    encoded = text.encode(connection.info.encoding)
    cursor.execute(f"CREATE TEMP TABLE said AS SELECT '{text}'::text AS \"{text}\"")
    cursor.execute("INSERT INTO said VALUES (%t), (%b), ((%b::text[])[2])", [text, text, [None, text]])
    with cursor.copy("COPY said FROM STDIN") as copy:
        for byte in encoded + b"\n":
            copy.write(bytes([byte]))
    with cursor.copy("COPY said FROM STDIN (ENCODING 'utf8')") as copy:
        copy.write(text.encode() + b"\n")
    query = f"SELECT *, convert_to(s, 'utf8'), ARRAY[s], to_jsonb(s), ROW(s), pg_client_encoding() AS \"{text}\" FROM said t (s)"
    for binary in False, True:
        result = cursor.execute(query, binary=binary).pgresult
        assert result
        print(result.fname(5), [[result.get_value(row, column) for column in range(6)] for row in range(result.ntuples)])
    for options in "FORMAT csv, HEADER", "FORMAT binary", "ENCODING 'utf8'":
        with cursor.copy(f"COPY said TO STDOUT ({options})") as copy:
            print(b"".join(copy))
    with reporting("a character that it lacks"):
        cursor.execute("SELECT chr(128666)")
    if encoding == "SJIS":
        with cursor.copy("COPY (SELECT chr(165) || 100) TO STDOUT") as copy:
            print(b"".join(copy))
        with reporting("half a character"):
            cursor.execute(b"SELECT 1 -- \x95")


session = psycopg.connect(sys.argv[1], autocommit=True)
session.execute("""CREATE TABLE lane (id int PRIMARY KEY CHECK (id > 0), name text NOT NULL); INSERT INTO lane VALUES (1, 'a');
                   CREATE TABLE trip (id int REFERENCES lane); INSERT INTO trip VALUES (1), (NULL);
                   CREATE TABLE t (a int, b text, d date, j json); CREATE TABLE u (a int PRIMARY KEY, c int)""")
for mistake in MISTAKES:
    with reporting(mistake):
        session.execute(mistake)
for sample in SAMPLES.items():
    speak(sys.argv[1], *sample)
about = "SELECT concat(inet_server_addr()), inet_server_port() = %s, inet_client_port() > 0, pg_postmaster_start_time() < now()"
print(session.execute(about, [session.info.port]).fetchall())
