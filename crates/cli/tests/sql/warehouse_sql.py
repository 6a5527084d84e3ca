"""warehouse_sql.py DSN: the borrowed SQL gives DuckDB's answers, as a query, as a view, and as that view's definition."""

import sys

import duckdb
import psycopg

SETUP = """
    CREATE TABLE sale AS SELECT n::int AS id, (n % 4)::int AS shop, CASE WHEN n % 7 > 2 THEN (n * 37 % 11)::int END AS amount,
        timestamp '2024-11-29' + n * n * interval '97 minutes' AS sold, date '2024-01-31' + n::int AS day,
        CASE WHEN n % 3 = 0 THEN 'n/a' ELSE (n * 999)::text END AS note FROM generate_series(1, 60) g(n);
    CREATE TABLE rate AS SELECT (n % 3)::int AS shop, timestamp '2024-12-01' + n * interval '9 days' AS sold, n::int AS rate
        FROM generate_series(1, 20) g(n)"""
QUERIES = """
    SELECT id FROM sale QUALIFY row_number() OVER (PARTITION BY shop ORDER BY sold DESC) = 1
    SELECT DISTINCT shop, rank() OVER w AS r FROM sale WINDOW w AS (ORDER BY amount) QUALIFY r < 9 ORDER BY 1, 2 LIMIT 4
    SELECT shop, sum(amount) AS total FROM sale GROUP BY shop HAVING total > 0 QUALIFY total = max(total) OVER ()
    SELECT shop % 2 AS odd, count(*) + 1 AS n, 'x' AS tag, amount IS NULL AS lacks FROM sale GROUP BY ALL
    SELECT count(*) AS n, 1 AS one FROM sale WHERE id < 0 GROUP BY ALL
    SELECT * EXCLUDE (sold, note), id * 2 AS twice, twice + 1 AS more FROM sale WHERE more < 20 ORDER BY -twice
    SELECT r.* EXCLUDE shop, rate + 1 AS rate2 FROM rate r
    SELECT id + 1 AS amount, amount + 1 AS next FROM sale
    SELECT TRY_CAST(note AS smallint) AS a, TRY_CAST(note AS numeric(5,1)) AS b, TRY_CAST('2025-02-30' AS date) AS c FROM sale
    SELECT id, last_value(amount IGNORE NULLS) OVER w AS a, lead(amount, 2, -1 IGNORE NULLS) OVER w AS b FROM sale WINDOW w AS (ORDER BY id)
    SELECT id, count(DISTINCT amount) OVER (PARTITION BY shop) AS a, sum(DISTINCT amount) FILTER (WHERE id > 9) OVER (ORDER BY id) AS b FROM sale
    SELECT id, median(amount) OVER (PARTITION BY shop) AS a, median(amount) OVER (ORDER BY id ROWS 5 PRECEDING) AS b FROM sale
    SELECT shop, median(sum(amount)) OVER () AS a, count(DISTINCT count(*)) OVER () AS b FROM sale GROUP BY shop
    SELECT id, rate FROM sale ASOF JOIN rate r ON sale.shop = r.shop AND sale.sold >= r.sold
    SELECT id, sold, rate FROM sale s ASOF LEFT JOIN rate USING (shop, sold)
    SELECT id, rate FROM sale s ASOF JOIN rate r ON r.sold > s.sold
    SELECT datediff('month', day, sold) AS a, datediff('week', sold, day) AS b, datediff('hour', day, sold) AS c FROM sale
    SELECT shop, max_by(amount, sold) AS a, min_by(note, day) AS b, any_value(shop) AS c, listagg(id ORDER BY id) AS d FROM sale GROUP BY shop
    SELECT approx_count_distinct(shop) FROM sale"""
# What DuckDB spells otherwise.
RESPELT = {
    "SELECT dateadd(month, id, day) AS a, dateadd(hh, -id, day) AS b, datediff(day, day, sold) AS c, nvl(amount, 0) AS d FROM sale":
        "SELECT (day + to_months(id))::date, day - to_hours(id), datediff('day', day, sold), coalesce(amount, 0) FROM sale",
    "SELECT id, rate FROM sale s ASOF JOIN rate r MATCH_CONDITION (s.sold >= r.sold) ON s.shop = r.shop":
        "SELECT id, rate FROM sale s ASOF LEFT JOIN rate r USING (shop, sold)",
    "SELECT listagg(DISTINCT amount, '|') WITHIN GROUP (ORDER BY amount) AS a, approx_percentile(id, 0.5) AS b FROM sale":
        "SELECT (SELECT listagg(amount, '|' ORDER BY amount) FROM (SELECT DISTINCT amount FROM sale)), median(id) FROM sale",
    # PostgreSQL accepts these, so they keep its meaning.
    "SELECT id qualify FROM sale AS asof JOIN rate USING (shop) GROUP BY ALL id": "SELECT DISTINCT id FROM sale JOIN rate USING (shop)",
    "SELECT id, rate FROM sale asof JOIN rate r ON asof.sold > r.sold": "SELECT id, rate FROM sale s JOIN rate r ON s.sold > r.sold",
    "SELECT id FROM sale asof JOIN rate ON id = rate WHERE id > 2": "SELECT id FROM sale JOIN rate ON id = rate WHERE id > 2",
    "SELECT nvl('a'::text, true)": "SELECT 'own'",
}
REFUSED = {
    "SELECT random() AS r, r + 1": "0A000",
    "SELECT b + 1 AS a, 1 AS b": "42703",
    "SELECT * EXCLUDE (missing) FROM sale": "42703",
    "SELECT TRY_CAST(day AS boolean) FROM sale": "42846",
    "SELECT TRY_CAST(1 / (id - 9) AS text) FROM sale": "22012",
    "SELECT 1 FROM sale s ASOF JOIN rate r ON s.shop = r.shop": "42601",
    "SELECT 1 FROM sale ASOF JOIN rate USING (shop)": "42P09",
    "SELECT 1 FROM sale ASOF LEFT JOIN rate ON (id >= rate)": "42P09",
    "SELECT 1 FROM (TABLE sale) ASOF JOIN rate USING (shop, sold)": "42P09",
    "SELECT dateadd(fortnight, 1, day) FROM sale": "22023",
    "SELECT sum(amount IGNORE NULLS) OVER () FROM sale": "0A000",
    "MERGE INTO rate USING sale s ON rate = id WHEN NOT MATCHED BY SOURCE THEN UPDATE SET shop = s.shop": "42P01",
}
MERGE = """
    MERGE INTO rate USING (SELECT * FROM sale WHERE id % 2 = 0) s ON rate = id
    WHEN MATCHED THEN UPDATE SET shop = amount
    WHEN NOT MATCHED BY SOURCE AND rate > 9 THEN DELETE
    WHEN NOT MATCHED BY SOURCE THEN UPDATE SET shop = -shop
    WHEN NOT MATCHED BY TARGET THEN INSERT VALUES (s.shop, s.sold, id)"""

ours = psycopg.connect(sys.argv[1], autocommit=True)
duck = duckdb.connect()
wrong = []


def answer(sql):
    try:
        cursor = ours.execute(sql)
        while cursor.nextset():
            pass
        return sorted(cursor.fetchall(), key=str)
    except psycopg.Error as error:
        return f"{error.sqlstate} {error}"


def check(query, reference):
    expected = sorted(duck.execute(reference).fetchall(), key=str)
    seen = [answer(query), answer(f"DROP VIEW IF EXISTS v; CREATE VIEW v AS {query}; TABLE v")]
    if seen[1] == expected:
        seen.append(answer(ours.execute("SELECT pg_get_viewdef('v')").fetchone()[0]))
    wrong.extend(f"{query}\n  gave {rows}\n  not {expected}" for rows in seen if rows != expected)


for database in ours, duck:
    database.execute(SETUP)
ours.execute("CREATE FUNCTION nvl(text, bool) RETURNS text LANGUAGE sql AS $$ SELECT 'own' $$")
for pair in [*((query, query) for query in QUERIES.strip().splitlines()), *RESPELT.items()]:
    check(*pair)
wrong.extend(f"{sql} gave {answer(sql)}" for sql, state in REFUSED.items() if answer(sql)[:5] != state)
for database in ours, duck:
    database.execute(MERGE)
check("SELECT * FROM rate", "SELECT * FROM rate")
assert not wrong, "\n".join(wrong)
