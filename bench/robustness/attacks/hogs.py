"""Clients that want more memory than any process has. Each is a function of a connection, over the close's tables.

Those in SPILLS must answer, however many run at once. Those in TOO_LARGE may also fail, but only cleanly.
"""

import itertools
import threading
import time
from collections import Counter
from contextlib import contextmanager

import psycopg

# Out of memory, over the spill quota, or one of PostgreSQL's own limits.
CLEAN_FAILURES = {"53200", "53100", "54000", "54001", "54011"}
MB = 1_000_000
ENDLESS_SECONDS = 15
# 400 bytes for each of the first events, which nothing can compute later or keep in a dictionary.
FAT = "(SELECT event_id, shipment_id, shipper_id, delay_minutes, lpad(event_id::text, 400, 'x') AS pad FROM shipment_event WHERE event_id < 4000000 OFFSET 0)"
# Rows of 1 to 15 MB, of which a tenth does not compress.
LONG_ROWS = """SELECT n, repeat(noise, n % 15 + 1) AS s FROM generate_series(1, 30) n,
    (SELECT repeat(string_agg(md5(i::text), ''), 10) AS noise FROM generate_series(1, 3125) i) x"""
FIRST_EVENTS = "shipment_event WHERE event_id < 1000000"
LATE_LONG = "lpad(event_id::text, CASE WHEN event_id < 999000 THEN 8 ELSE 200000 END)"
WIDE = range(1000)

SETUP = [
    "DROP TABLE IF EXISTS hog_long, hog_wide, hog_sink",
    f"CREATE TABLE hog_long AS {LONG_ROWS} DISTRIBUTED BY (n)",
    "CREATE TABLE hog_wide AS SELECT "
    + ", ".join(f"(n * {c + 1} % 100003)::text AS c{c}" if c % 2 else f"n::bigint * {c + 1} AS c{c}" for c in WIDE)
    + " FROM generate_series(1, 40000) n DISTRIBUTED BY (c0)",
    "CREATE TABLE hog_sink (n bigint, s text) DISTRIBUTED BY (n)",
]


def query(sql):
    def run(connection):
        for _ in connection.cursor().stream(sql() if callable(sql) else sql):
            pass

    return run


def endless(sql):
    """It spills, so it runs until its time is up or it meets the spill quota."""

    def run(connection):
        connection.execute(f"SET statement_timeout = '{ENDLESS_SECONDS}s'")
        try:
            connection.execute(sql)
        except psycopg.errors.QueryCanceled:
            return "timed out"
        raise AssertionError("a query without an end was answered")

    return run


def undone(sql, *parameters):
    def run(connection):
        with connection.transaction(force_rollback=True):
            connection.execute(sql() if callable(sql) else sql, [make() for make in parameters] or None)

    return run


def copy_rows(rows, length):
    def run(connection):
        with connection.transaction(force_rollback=True), connection.cursor().copy("COPY hog_sink FROM STDIN") as copy:
            for n in range(rows):
                copy.write(b"%d\t%s\n" % (n, b"x" * length))

    return run


def prepare(count, items):
    def run(connection):
        for n in range(count):
            connection.execute(f"PREPARE p{n} AS SELECT n FROM hog_sink WHERE n IN ({numbers(items)})")

    return run


def sit_on_cursors(count, sql):
    def run(connection):
        with connection.transaction(force_rollback=True):
            for n in range(count):
                connection.execute(f"DECLARE c{n} CURSOR FOR {sql}")
                connection.execute(f"FETCH 1 FROM c{n}")
            time.sleep(5)

    return run


def stop_reading(sql):
    def run(connection):
        connection.pgconn.send_query(sql.encode())
        time.sleep(8)

    return run


def stall_in_copy(connection):
    with connection.transaction(force_rollback=True), connection.cursor().copy("COPY hog_sink FROM STDIN") as copy:
        copy.write(b"1\tstalled\n" * 100_000 + b"2\t" + b"x" * 4 * MB)
        time.sleep(8)


def savepoints(connection):
    with connection.transaction(force_rollback=True):
        connection.execute("SET application_name = '%s'" % ("x" * 20_000))
        for _ in range(200):
            connection.execute("SAVEPOINT s;" * 500)


def numbers(count):
    return ", ".join(map(str, range(count)))


def values(rows):
    return ", ".join(f"({n}, 'row {n}', {n}.25, '2024-01-01', NULL)" for n in range(rows))


def join(kind):
    return query(f"SELECT count(*), max(a.pad), max(b.pad) FROM {FAT} a {kind} JOIN {FAT} b ON a.event_id = b.event_id + 7")


def fat_filter(test):
    return query(f"SELECT count(*) FROM {FAT} a WHERE {test}")


SPILLS = {
    "inner_join": join("INNER"),
    "left_join": join("LEFT"),
    "full_join": join("FULL"),
    "semi_join": fat_filter(f"pad IN (SELECT pad FROM {FAT} b)"),
    "anti_join": fat_filter(f"NOT EXISTS (SELECT FROM {FAT} b WHERE b.pad = a.pad AND b.shipper_id > 3)"),
    "not_in": fat_filter(f"pad NOT IN (SELECT pad FROM {FAT} b WHERE shipper_id > 3)"),
    "one_key": fat_filter(f"event_id % 5 = 0 AND EXISTS (SELECT FROM {FAT} b WHERE b.event_id % 5 = 0 AND b.shipper_id / 99999999 = a.shipper_id / 99999999 AND b.pad <> a.pad)"),
    "cross_join": query(f"SELECT max(a.pad || b.name) FROM {FAT} a, (SELECT name FROM service LIMIT 2) b"),
    "null_key": query(f"SELECT max(a.pad), max(b.pad) FROM {FAT} a FULL JOIN {FAT} b ON a.event_id + a.delay_minutes = b.event_id"),
    "group": query(f"SELECT max(n) FROM (SELECT pad, count(*) AS n FROM {FAT} a GROUP BY 1) g"),
    "distincts": query("SELECT " + ", ".join(f"count(DISTINCT event_id / {n})" for n in range(1, 21)) + " FROM shipment_event"),
    "percentiles": query(f"SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY pad), percentile_cont(0.9) WITHIN GROUP (ORDER BY event_id) FROM {FAT} a"),
    # The few long rows come last, so a window in pieces would send them all to every segment.
    "long_edges": query(f"SELECT max(l) FROM (SELECT lag(pad, 1000) OVER (ORDER BY event_id) AS l FROM (SELECT event_id, {LATE_LONG} AS pad FROM {FIRST_EVENTS} OFFSET 0) a) w"),
    "long_arguments": query(f"SELECT max(l) FROM (SELECT lag({LATE_LONG}, 1000) OVER (ORDER BY event_id) AS l FROM {FIRST_EVENTS}) w"),
    "long_lags": query(f"SELECT max(l) FROM (SELECT lag({LATE_LONG}) OVER (PARTITION BY event_id / 1000 ORDER BY event_id) AS l FROM {FIRST_EVENTS}) w"),
    "first_element": query(f"SELECT (array_agg(pad ORDER BY event_id DESC))[1], count(*) FROM {FAT} a"),
    "top_k": query(f"SELECT * FROM {FAT} a ORDER BY shipper_id, pad OFFSET 900000 LIMIT 10"),
    "set_operations": query(f"SELECT count(*) FROM (SELECT pad FROM {FAT} a EXCEPT ALL (SELECT pad FROM {FAT} b INTERSECT SELECT pad FROM {FAT} c WHERE shipper_id > 3)) s"),
    "shared_cte": query(f"WITH f AS MATERIALIZED {FAT} SELECT (SELECT max(pad) FROM f), (SELECT min(pad) FROM f)"),
    "window": query(f"SELECT max(pad), max(m), max(r) FROM (SELECT pad, max(pad) OVER () AS m, cume_dist() OVER (ORDER BY pad) AS r FROM {FAT} a) w"),
    "recursion": query("WITH RECURSIVE r(n, s) AS (SELECT 1::bigint, '' UNION ALL SELECT 2 * n + b, lpad(n::text, 400) FROM r, generate_series(0, 1) b WHERE n < 500000) SELECT max(s) FROM r"),
    "distinct_recursion": query("WITH RECURSIVE r(n, s) AS (SELECT 1::bigint, '' UNION SELECT 2 * n + b, lpad(n::text, 400) FROM r, generate_series(0, 1) b WHERE n < 2500000) SELECT max(s) FROM r"),
    "many_joins": query("SELECT count(*) FROM shipper s0 " + " ".join(f"JOIN shipper s{n} ON s{n}.name = s{n - 1}.name" for n in range(1, 200))),
    "wide_sort": query("SELECT * FROM hog_wide ORDER BY c1 OFFSET 39990"),
    "wide_join": query("SELECT * FROM hog_wide a JOIN (SELECT " + ", ".join(f"c{c}" for c in WIDE[:600]) + " FROM hog_wide) b ON a.c2 = b.c4 OFFSET 7990"),
    "wide_insert": undone("INSERT INTO hog_wide SELECT * FROM hog_wide"),
    "wide_projection": query("SELECT " + ", ".join(f"max(event_id::numeric / {c + 1})" for c in WIDE) + " FROM shipment_event WHERE event_id < 40000"),
    "long_projection": query("SELECT " + ", ".join(f"lpad(n::text, {3000 + c}) AS c{c}" for c in range(50)) + " FROM generate_series(1, 5000) n ORDER BY 1 LIMIT 1"),
    "long_keys": query("SELECT count(*) FROM shipment a JOIN shipment b ON lpad(a.tracking_no::text, 20000) = lpad(b.tracking_no::text, 20000) WHERE greatest(a.shipment_id, 0) < 9000 AND greatest(b.shipment_id, 0) < 9000"),
    "delete_all": undone("DELETE FROM shipment_event"),
    "update_all": undone("UPDATE shipment SET weight_kg = weight_kg + 1"),
    "stop_reading": stop_reading("SELECT * FROM shipment_event WHERE event_id < 500000"),
    "stall_in_copy": stall_in_copy,
}

TOO_LARGE = {
    "gigabyte": query("SELECT length(repeat(name, 1000000000)) FROM shipper"),
    "string_agg": query(f"SELECT length(string_agg(pad, ',')) FROM {FAT} a"),
    "array_agg": query(f"SELECT cardinality(array_agg(pad)) FROM {FAT} a"),
    "padded_rows": query("SELECT " + ", ".join(["'a'::char(10000000)"] * 200)),
    "spelled_array": query("SELECT length(string_to_array(repeat('x', 16000000 + n), NULL, 'x')::text) FROM generate_series(1, 2) n"),
    "string_aggs": query(f"SELECT max(s) FROM (SELECT string_agg(pad, ',' ORDER BY event_id) AS s FROM {FAT} a GROUP BY event_id % 32) g"),
    "long_values": query("SELECT max(md5(upper(repeat(scanner, 15000000 / length(scanner))) || event_id)) FROM shipment_event WHERE event_id % 50000 = 0 AND event_id < 2000000"),
    "long_columns": query("SELECT " + ", ".join(f"s || {c}" for c in range(40)) + " FROM hog_long ORDER BY n LIMIT 1"),
    "repeated_column": query("SELECT " + ", ".join(["s"] * 100) + " FROM hog_long WHERE n = 14"),
    "long_load": undone(f"INSERT INTO hog_sink {LONG_ROWS}"),
    "long_result": query("SELECT * FROM hog_long"),
    "long_sort": query("SELECT n, length(s) FROM (SELECT * FROM hog_long ORDER BY s, n OFFSET 0) x"),
    "long_group": query("SELECT max(c) FROM (SELECT s, count(*) AS c FROM hog_long GROUP BY 1) g"),
    "long_join": query("SELECT max(a.s || b.n) FROM hog_long a JOIN hog_long b USING (s)"),
    "long_fan_out": query("SELECT max(s || event_id) FROM hog_long JOIN shipment_event ON n = event_id % 30 WHERE event_id < 100"),
    "long_window": query("SELECT max(l) FROM (SELECT lag(s) OVER (ORDER BY n) AS l FROM hog_long) w"),
    "long_unread": stop_reading("SELECT * FROM hog_long"),
    "runaway_recursion": endless("WITH RECURSIVE r(n, s) AS (SELECT 1::bigint, '' UNION SELECT 2 * n + b, lpad(n::text, 400) FROM r, generate_series(0, 1) b) SELECT max(s) FROM r"),
    "doubling": query("WITH RECURSIVE r(s) AS (SELECT 'x' UNION ALL SELECT s || s FROM r) SELECT max(length(s)) FROM r"),
    "copy_long_rows": copy_rows(8, 7 * MB),
    "copy_huge_row": copy_rows(1, 100 * MB),
    "huge_statement": undone(lambda: "SELECT '%s'" % ("x" * 100 * MB)),
    "huge_literal": undone(lambda: "SELECT count(*) FROM shipper WHERE name = '%s'" % ("x" * 50 * MB)),
    "patterns": query("SELECT count(*) FROM shipper WHERE shipper_id < 100 AND (%s)" % " OR ".join(rf"name ~ '(\w{{200}}){{20}}{n}'" for n in range(300))),
    "submatches": query("SELECT max(length(substring(repeat('a', 15000000 - shipper_id::int) FROM '^a*(a*)$'))) FROM shipper WHERE shipper_id < 9"),
    # Nothing reserves the positions at which a repeated choice could end, so only the guard can stop this one.
    "repeated_choice": query("SELECT max(length(substring(repeat('a', 15000000 - shipper_id::int) FROM '^(?:a+|b)*(a*)$'))) FROM shipper WHERE shipper_id < 9"),
    "long_literal": undone(lambda: "SELECT count(*) FROM shipper WHERE name = '%s'" % ("x" * 10 * MB)),
    "repeated_parameter": undone("SELECT count(*) FROM shipper WHERE name IN (%s)" % ", ".join(["$1"] * 300), lambda: "x" * 10 * MB),
    "sunk_literal": undone(lambda: "SELECT count(*) FROM (%s) u WHERE name = '%s'" % (" UNION ALL ".join(["SELECT name FROM shipper"] * 300), "x" * 10 * MB)),
    "values": undone(lambda: f"INSERT INTO hog_sink SELECT a, b FROM (VALUES {values(100_000)}) v(a, b)"),
    "in_list": undone(lambda: f"SELECT count(*) FROM shipment WHERE tracking_no IN ({numbers(100_000)})"),
    "longest_list": undone(lambda: "SELECT count(*) FROM shipment WHERE tracking_no IN (%s)" % ",".join(["1"] * 750_000)),
    "subqueries": undone(lambda: "SELECT 1 WHERE 1 IN (%s)" % ",".join(["(SELECT 1)"] * 100_000)),
    "many_statements": undone(lambda: "SELECT 1;" * 150_000),
    "stars": undone(lambda: "SELECT *" + ",*" * 900_000),
    "wide_stars": undone("SELECT count(*) FROM (%s) u" % " UNION ALL ".join(["SELECT * FROM hog_wide WHERE c0 < 0"] * 400)),
    "prepared": prepare(2000, 2000),
    "cursors": sit_on_cursors(300, "SELECT lpad(n::text, 100) FROM generate_series(1, 40000) n"),
    "savepoints": savepoints,
}


def set_up(dsn):
    with psycopg.connect(dsn, autocommit=True) as connection:
        for statement in SETUP:
            connection.execute(statement)


def attempt(dsn, name):
    """Runs one hog on a connection of its own. Returns how it ended, and whether that is allowed."""
    try:
        connection = psycopg.connect(dsn, autocommit=True, prepare_threshold=None, cursor_factory=psycopg.RawCursor)
        try:
            ending = (SPILLS | TOO_LARGE)[name](connection)
        finally:
            connection.close()
        return ending or "answered", True
    except psycopg.Error as error:
        is_clean = name in TOO_LARGE and error.sqlstate in CLEAN_FAILURES and bool(error.diag.message_hint)
        return error.sqlstate if is_clean else f"{error.sqlstate} {error.diag.message_detail or str(error)[:100]}", is_clean


@contextmanager
def pestering(dsn):
    """Runs those in TOO_LARGE in turn, a few at once, until the block ends. Yields the list of those that ended as they may not."""
    over, endings, bad_endings = threading.Event(), Counter(), []

    names = itertools.cycle(TOO_LARGE)

    def pester():
        for name in itertools.takewhile(lambda _: not over.is_set(), names):
            ending, is_allowed = attempt(dsn, name)
            endings[ending] += 1
            if not is_allowed:
                bad_endings.append(f"{name}: {ending}")

    set_up(dsn)
    clients = [threading.Thread(target=pester) for _ in range(4)]
    for client in clients:
        client.start()
    try:
        yield bad_endings
    finally:
        over.set()
        for client in clients:
            client.join()
        print(f"hostile client: {dict(endings)}; {len(bad_endings)} ended badly", *bad_endings, sep="\n", flush=True)
