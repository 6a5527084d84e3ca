"""Uses a cluster through psycopg. The argument is its DSN."""

import datetime
import sys
import threading
import uuid
from contextlib import contextmanager
from decimal import Decimal

import psycopg
from psycopg import errors

DSN = sys.argv[1]
ENDLESS = "SELECT count(*) FROM generate_series(1, 1000000000000) a WHERE a % 7 = 8"


@contextmanager
def raises(kind, text):
    try:
        yield
    except kind as error:
        assert text in str(error), error
    else:
        raise AssertionError(f"expected {kind.__name__}")


def values_of_every_type_come_back_unchanged(connection):
    types = "boolean smallint bigint float8 numeric(12,2) numeric text date time timestamp timestamptz interval uuid bytea".split()
    noon = datetime.datetime(2025, 3, 1, 12, 0, 0, 250)
    row = (True, 7, 2**40, 0.1, Decimal("-12.50"), Decimal("1e-20"), "naïve\n'", noon.date(), noon.time(), noon,
           noon.replace(tzinfo=datetime.timezone.utc), datetime.timedelta(3, 4), uuid.uuid4(), b"\0\xff")
    connection.execute(f"CREATE TABLE sample ({', '.join(f'c{i} {kind}' for i, kind in enumerate(types))})")
    for placeholder in "%t", "%b":
        connection.execute(f"INSERT INTO sample VALUES ({', '.join([placeholder] * len(row))})", row)
    with connection.cursor().copy("COPY sample FROM STDIN") as copy:
        copy.write_row(row)
    for binary in False, True:
        assert connection.execute("SELECT * FROM sample", binary=binary).fetchall() == [row] * 3
    with connection.cursor().copy("COPY sample TO STDOUT (FORMAT binary)") as copy:
        dump = b"".join(copy)
    with connection.cursor().copy("COPY sample FROM STDIN (FORMAT binary)") as copy:
        copy.write(dump)
    assert connection.execute("SELECT * FROM sample").fetchall() == [row] * 6


def many_rows_go_in_by_a_pipeline_and_come_out_by_a_cursor(connection):
    connection.execute("CREATE TABLE numbers (n integer) DISTRIBUTED RANDOMLY")
    with connection.transaction():
        connection.cursor().executemany("INSERT INTO numbers VALUES (%s)", [(n,) for n in range(300)])
        with connection.cursor(name="reader") as cursor:
            assert [n for n, in cursor.execute("SELECT n FROM numbers WHERE n >= %s ORDER BY n", [10])] == list(range(10, 300))


def lists_are_arrays_in_both_formats(connection):
    for values in [1, None, 2**40], ["a b", None, '"\\', "NULL"], [Decimal("1.50")], [datetime.date(2025, 1, 2)], [b"\0"]:
        cast = "::text[]" if isinstance(values[0], str) else ""
        for placeholder, binary in ("%t", True), ("%b", False):
            assert connection.execute(f"SELECT {placeholder}{cast}", [values], binary=binary).fetchone() == (values,)
    connection.execute("CREATE TEMP TABLE wanted AS SELECT i, i::text AS t FROM generate_series(1, 200000) i")
    numbers = list(range(2, 300000, 3))
    for column, values in ("i", numbers), ("t", list(map(str, numbers))), ("i", []):
        [count] = connection.execute(f"SELECT count(*) FROM wanted WHERE {column} = ANY (%s)", [values]).fetchone()
        assert count == sum(int(value) <= 200000 for value in values)
    plan = connection.execute("EXPLAIN SELECT * FROM wanted WHERE i = ANY (%s)", [[5, 7]]).fetchall()
    assert "i IN (5, 7)" in str(plan), plan


def a_large_result_arrives_whole_and_in_order(connection):
    rows = connection.execute("SELECT i FROM generate_series(1, 1000000) i ORDER BY i DESC").fetchall()
    assert [i for i, in rows] == list(range(1000000, 0, -1))


def a_cancel_stops_the_query_and_not_the_session(connection):
    stopped = threading.Event()

    def keep_cancelling():
        while not stopped.wait(0.2):
            connection.cancel()

    canceller = threading.Thread(target=keep_cancelling)
    canceller.start()
    with raises(errors.QueryCanceled, "user request"):
        connection.execute(ENDLESS)
    stopped.set()
    canceller.join()
    assert connection.execute("SELECT 1").fetchone() == (1,)


def a_timeout_given_at_startup_is_obeyed(_):
    with psycopg.connect(DSN, options="-c statement_timeout=300ms") as connection:
        with raises(errors.QueryCanceled, "statement timeout"):
            connection.execute(ENDLESS)
    with raises(psycopg.OperationalError, "unrecognized configuration parameter"):
        psycopg.connect(DSN, options="-c no_such_thing=1")


for check in (
    values_of_every_type_come_back_unchanged,
    many_rows_go_in_by_a_pipeline_and_come_out_by_a_cursor,
    lists_are_arrays_in_both_formats,
    a_large_result_arrives_whole_and_in_order,
    a_cancel_stops_the_query_and_not_the_session,
    a_timeout_given_at_startup_is_obeyed,
):
    with psycopg.connect(DSN, autocommit=True) as connection:
        check(connection)
