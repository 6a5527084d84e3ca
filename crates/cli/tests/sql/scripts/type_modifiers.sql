-- A length, a precision or a scale reaches a new table, a view or a record just where it does in PostgreSQL.
CREATE TABLE bill (id int, amount numeric(12, 2), rate numeric(6, 3), at timestamp(0), code char(2), note varchar(5), parts numeric(5, 1)[]);
INSERT INTO bill VALUES (1, 10.10, 1.5, '2025-01-31 23:59:59', 'a', 'abc', '{1.5}');
CREATE FUNCTION bills() RETURNS SETOF bill LANGUAGE sql STABLE AS 'SELECT * FROM bill';
CREATE FUNCTION amounts() RETURNS TABLE (amount numeric, note varchar) LANGUAGE sql STABLE AS 'SELECT amount, note FROM bill';
CREATE VIEW plain AS SELECT amount, amount::numeric AS loose, at, code FROM bill;
CREATE TABLE made_casts AS SELECT amount::numeric AS a, amount AS b, at::timestamp AS c, at::timestamp(2) AS d, note::varchar AS e,
    amount + amount AS f, (amount + amount)::numeric(13, 2) AS g, note COLLATE "C" AS h, 1.50 AS i, localtimestamp(1) AS j FROM bill;
CREATE TABLE made_choices AS SELECT coalesce(amount, amount) AS a, coalesce(amount, rate) AS b, coalesce(amount, 0) AS c, nullif(amount, 0) AS d,
    CASE WHEN id > 0 THEN code END AS e, CASE WHEN id > 0 THEN at ELSE at END AS f, greatest(note, note) AS g, lag(code) OVER () AS h,
    (SELECT amount FROM bill) AS i, ARRAY[amount, amount] AS j, parts[1] AS k, ARRAY(SELECT note FROM bill) AS l, (bill).rate AS m FROM bill;
CREATE TABLE made_unions AS SELECT amount, rate, at, code, note FROM bill UNION SELECT amount, amount, at, NULL, note FROM bill;
CREATE TABLE made_others AS (SELECT amount, at, code FROM bill EXCEPT SELECT amount, at, code FROM bill) ORDER BY 1 LIMIT 1;
CREATE TABLE made_groups AS SELECT DISTINCT amount, at, code, max(rate) AS a, min(note) AS b FROM bill GROUP BY ROLLUP (1, 2, 3);
CREATE TABLE made_values AS VALUES (1::numeric(4, 1), 1::numeric(4, 1), 'a'::varchar(2)), (2::numeric(4, 1), 2, 'b');
CREATE TABLE made_joins AS SELECT amount, rate FROM bill JOIN (SELECT rate AS amount, rate FROM bill) b USING (amount, rate);
CREATE TABLE made_full AS SELECT amount, at FROM bill FULL JOIN plain USING (amount, at);
CREATE TABLE made_rows AS SELECT b.amount, b.at, a.amount AS a, a.note FROM bills() b, amounts() a;
CREATE TABLE made_with AS WITH p AS (SELECT * FROM plain) SELECT p.*, q.loose AS again FROM p, p q;
CREATE TABLE made_fields AS SELECT (bill).* FROM bill;
CREATE TABLE made_rounds AS WITH RECURSIVE r AS (SELECT id, amount FROM bill UNION ALL SELECT id + 1, amount FROM r WHERE id < 2) SELECT * FROM r;
CREATE TABLE made_returned AS WITH w AS (INSERT INTO bill (id) VALUES (2) RETURNING amount, at, note) SELECT * FROM w;
DO $$
DECLARE total numeric(8, 1) := 1; r record;
BEGIN
    SELECT amount, amount + 1 AS more, note INTO r FROM bill WHERE id = 1;
    r.amount := 1.005;
    r.more := 1.005;
    CREATE TABLE made_variables AS SELECT total, r.amount, r.more, r.note;
    SELECT 1.25::numeric(3, 2) AS amount, 1.25 AS more INTO r;
    r.amount := 1.005;
    r.more := 1.005;
    INSERT INTO made_variables (total, more) VALUES (r.amount * 100, r.more);
END $$;
SELECT * FROM made_variables;
CREATE TABLE made_returning AS WITH changed AS (
    UPDATE bill SET amount = amount RETURNING amount, amount::numeric AS loose, (amount / 3)::numeric(9, 1) AS third, note::varchar(1)
) SELECT * FROM changed;
SELECT relname, attname, format_type(atttypid, atttypmod) FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
WHERE (relname LIKE 'made\_%' OR relname = 'plain') AND attnum > 0 AND pg_table_is_visible(c.oid) ORDER BY 1, attnum;

-- A new table takes the modifier of the branches that are left once constants have been folded. A UNION and a view do not.
CREATE TABLE fare (n numeric(10, 2), v varchar(3), at timestamp(6), clock time(6), later timestamptz(7));
CREATE TABLE folded AS SELECT CASE WHEN true THEN n ELSE 0 END AS a, coalesce(n, NULL) AS b, CASE WHEN 1 = 2 THEN 0 ELSE n END AS c,
    CASE 'x' WHEN 'y' THEN '' WHEN 'x' THEN v END AS d, CASE WHEN n > 0 THEN n WHEN false THEN 0 ELSE n END AS e, coalesce(NULL, 1.5::numeric(3, 1), n) AS f,
    CASE WHEN now() > '2000-01-01' THEN n ELSE 0 END AS g, coalesce(n, 0) AS h, coalesce(coalesce(NULL, n), n) AS i,
    at, clock, later, current_timestamp(6) AS j, now()::timestamp(6) AS k FROM fare;
CREATE TABLE folded_by_session AS SELECT CASE WHEN current_user = 'x' THEN 1.234 ELSE n END AS a, CASE current_schema WHEN 'x' THEN 1.234 ELSE n END AS b,
    CASE WHEN current_setting('timezone') <> '' THEN n ELSE 0 END AS c, CASE WHEN 1 IN (2, 3) OR NULL IS NOT NULL THEN 0 ELSE n END AS d FROM fare;
CREATE TABLE folded_by_style AS SELECT CASE WHEN date '2020-01-01'::text <> '' THEN n ELSE 0 END AS a, CASE WHEN '2020-01-01'::text::date > '2000-01-01' THEN n ELSE 0 END AS b,
    CASE WHEN interval '1 day' || '' <> '' THEN n ELSE 0 END AS c, CASE WHEN '{1}'::int[]::text <> '' THEN n ELSE 0 END AS d,
    CASE WHEN date '2020-01-01' > '2000-01-01' THEN n ELSE 0 END AS e, CASE WHEN 1::text = '1' THEN n ELSE 0 END AS f FROM fare;
CREATE FUNCTION reverse(int) RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN $1; END';
CREATE TABLE folded_by_call AS SELECT CASE WHEN lower('A') = 'a' THEN n ELSE 0 END AS a, CASE upper(btrim(' a')) WHEN 'B' THEN 0 ELSE n END AS b,
    CASE WHEN length('a' || 'b') = abs(-2) THEN n ELSE 0 END AS c, CASE WHEN greatest(1, round(1.5)) = 2 THEN n ELSE 0 END AS d,
    CASE WHEN lower(current_user) <> '' THEN n ELSE 0 END AS e, CASE WHEN reverse(1) = 1 THEN n ELSE 0 END AS f,
    CASE WHEN concat('a', 1) <> '' THEN n ELSE 0 END AS g, CASE WHEN 'a' || date '2020-01-01' <> '' THEN n ELSE 0 END AS h,
    CASE WHEN upper(to_char(1, '9')) <> '' THEN n ELSE 0 END AS i FROM fare;
CREATE TABLE folded_within AS SELECT *, b AS again FROM (SELECT coalesce(n, NULL) AS b FROM fare) s;
CREATE TABLE folded_with AS WITH s AS (SELECT coalesce(n, NULL) AS b FROM fare) SELECT b FROM s;
CREATE TABLE folded_twice AS WITH s AS (SELECT coalesce(n, NULL) AS b FROM fare) SELECT s.b FROM s, s o;
CREATE TABLE folded_limit AS SELECT b FROM (SELECT coalesce(n, NULL) AS b, v FROM fare LIMIT 1) s WHERE v > '';
CREATE TABLE folded_sorted AS SELECT DISTINCT coalesce(n, NULL) AS b FROM fare ORDER BY 1;
CREATE TABLE folded_operands AS SELECT (SELECT coalesce(n, NULL) FROM fare LIMIT 1) AS a, nullif(coalesce(n, NULL), 0) AS b,
    greatest(coalesce(n, NULL), n) AS c, ARRAY[coalesce(n, NULL)] AS d FROM fare;
DO $$ DECLARE r record; BEGIN SELECT coalesce(n, NULL) AS n INTO r FROM fare; r.n := 1.239; ASSERT r.n = 1.24; END $$;
CREATE TABLE folded_union AS SELECT coalesce(n, NULL) AS b FROM fare UNION ALL SELECT n FROM fare;
CREATE TABLE folded_empty AS SELECT coalesce(n, NULL) AS b FROM fare WITH NO DATA;
CREATE VIEW folded_view AS SELECT coalesce(n, NULL) AS b, at FROM fare;
SELECT relname, attname, format_type(atttypid, atttypmod) FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
    WHERE relname LIKE 'folded%' AND pg_table_is_visible(c.oid) AND attnum > 0 ORDER BY 1, 2;
INSERT INTO folded (a, b, c, g, at) VALUES (1.239, 1.239, 1.239, 1.239, '2024-01-01 00:00:00.1234567');
SELECT a, b, c, g, at FROM folded;
