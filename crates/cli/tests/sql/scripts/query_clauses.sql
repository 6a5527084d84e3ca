-- The clauses of a query: what they mean, what they call their columns, and what they refuse.
CREATE TABLE a (id integer NOT NULL, k integer, v numeric(6,2), s text) DISTRIBUTED BY (id);
CREATE TABLE b (id bigint NOT NULL, k smallint, w integer, s varchar(5)) DISTRIBUTED BY (k);
CREATE TABLE r (k integer, name text) DISTRIBUTED REPLICATED;
CREATE TABLE nothing (k integer, w integer) DISTRIBUTED RANDOMLY;
INSERT INTO a VALUES (1, 1, 1.50, 'x'), (2, 1, 2.25, 'y'), (3, 2, NULL, 'x'), (4, NULL, 4.00, NULL), (5, 3, 0.10, 'z'), (6, 7, 6.00, 'y');
INSERT INTO b VALUES (1, 1, 10, 'x'), (2, 1, NULL, 'y'), (3, 2, 2, NULL), (4, 2, 3, 'x'), (5, NULL, 4, 'z'), (6, 3, 5, 'z'), (7, 9, 1, 'q');
INSERT INTO r VALUES (1, 'one'), (2, 'two'), (3, 'three'), (NULL, 'none');

-- Names.
SELECT 1, 'a', NULL, true, 1::int, k::text, -k, count(*) OVER (), CASE WHEN true THEN 1 END, CASE WHEN true THEN 1 ELSE k END, (SELECT 1 AS z), EXISTS (SELECT), DATE '2020-01-01', INTERVAL '1' DAY, trim(s), coalesce(k, 1), 1.5::double precision FROM a WHERE id = 1;
SELECT id AS "Mixed", K, public.a.s, a.* FROM A;
SELECT id top, k sort, v AS select FROM a view;
SELECT k FROM a, b;
SELECT z FROM a;
SELECT c.k FROM a;
SELECT a.k FROM a x;
SELECT * FROM a, a;
SELECT * FROM a t(p, q, x, y, z);
SELECT * FROM missing;
SELECT FROM a;
SELECT *;
SELECT 1 +;
SELECT * FROM a WHERE k;
SELECT * FROM a, (SELECT a.k) t;
TABLE r;
SELECT ((SELECT 1) UNION (SELECT 1)), 1 IN (VALUES (1), (2)), 1 = ALL (VALUES (1)), EXISTS (TABLE r), 2 IN ((SELECT 1) UNION (SELECT 2));
-- Operators.
SELECT -2 ^ 2, 2 ^ 3 ^ 2, true = 'a' ~ 'a', 'a' || 'b' ~ 'ab', 1 ISNULL, 1 NOTNULL, -2147483648, 2 + 3 * -4, NOT 1 = 2 IS NULL, 'a' OPERATOR(pg_catalog.~) 'a';
SELECT id, k BETWEEN SYMMETRIC 3 AND 2, k NOT BETWEEN SYMMETRIC 1 + 2 AND 2, k IN (1, NULL), k IN (id, 2, 3), k = ANY (ARRAY[1, 2]), k > ALL ('{1,2}'), s = ANY ('{"x", NULL}'::text[]) FROM a;
SELECT id, (k, v) < (2, 3), (k, v) >= (1, 2.25), ROW(k, v) IS NULL, (k, v) IS NOT NULL, (k, s) IN ((1, 'x'), (2, NULL)), (k, s) IS DISTINCT FROM (NULL, NULL) FROM a;
SELECT id, k > 1 IS TRUE, k > 1 IS NOT FALSE, k > 1 IS UNKNOWN, s SIMILAR TO '(x|y)', s ILIKE 'X', s LIKE 'x' ESCAPE '#', s LIKE ANY (ARRAY['x', 'z']), s NOT LIKE ALL (ARRAY['x', 'z']) FROM a;
SELECT INTERVAL '1-2' YEAR TO MONTH, INTERVAL '3' MONTH, INTERVAL '1 2:03:04' DAY TO MINUTE, INTERVAL '1.5' DAY, INTERVAL '2:03' MINUTE TO SECOND, INTERVAL '1 2' DAY TO HOUR, '2020-01-01 00:00:00.7'::timestamp(0), timestamp with time zone '2020-01-01 00:00+02', char 'abc', 'abc'::char, int4 '3', numeric(4,1) '1.25';
SELECT (DATE '2020-01-01', DATE '2020-02-01') OVERLAPS (DATE '2020-02-01', INTERVAL '1 day'), (DATE '2020-01-01', DATE '2020-02-01') OVERLAPS (DATE '2020-01-05', NULL::date);
SELECT substring('abcdef' FROM 2 FOR 3), substring('abcdef' FOR 2), substr('abc', 2), position('c' IN 'abc'), overlay('abc' PLACING 'X' FROM 2), trim(LEADING 'a' FROM 'aab'), ceil(1.5), floor(1.5), extract(dow FROM DATE '2020-01-01'), extract('year' FROM DATE '2020-01-01'), left('abc', 1), date('2020-01-01'), E'a\tb', $$'quoted'$$;
SELECT 'one'
'two';
SELECT count(*) FROM (SELECT CASE floor(random() * 2)::int WHEN 0 THEN 0 WHEN 1 THEN 1 END AS c FROM generate_series(1, 200)) t WHERE c IS NULL;
-- Joins.
SELECT * FROM a JOIN b USING (k);
SELECT *, a.k, b.k FROM a FULL JOIN b USING (k, s);
SELECT * FROM a RIGHT JOIN b USING (k) LEFT JOIN r USING (k);
SELECT * FROM a NATURAL JOIN b;
SELECT j.k, a.id FROM a JOIN r USING (k) AS j;
SELECT j.* FROM (a JOIN r USING (k)) j(x);
SELECT a.id, b.id, name FROM a LEFT JOIN b JOIN r ON r.k = b.w ON a.k = b.k;
SELECT a.id, b.id, name FROM a CROSS JOIN r LEFT JOIN b ON a.k = b.k AND r.k = b.w WHERE a.id = 3;
SELECT a.id, b.id, name FROM a NATURAL JOIN r RIGHT JOIN b ON a.k = b.k;
SELECT * FROM a, b JOIN r ON r.k = a.k;
SELECT * FROM a JOIN b USING (v);
SELECT * FROM generate_series(10, 1, -3) WITH ORDINALITY;
SELECT * FROM generate_series(DATE '2020-01-01', DATE '2020-01-03', '1 day') d, generate_series(1.0, 2.0, 0.5) n, upper('a');
SELECT id, generate_series(1, k) * 2 FROM a;
-- Grouping.
SELECT k + 1 AS x, (k + 1) * 2, count(*), sum(v), avg(v), avg(id), min(s), bool_and(v > 1), every(v > 1), bit_or(id) FROM a GROUP BY x;
SELECT k % 2 AS k, count(*) FROM a GROUP BY k;
SELECT 2, round(sum(v), 2), 'x' FROM a GROUP BY 1, 3;
SELECT count(*) FILTER (WHERE k = 1), count(DISTINCT k), sum(DISTINCT k), avg(DISTINCT k), string_agg(s, ',' ORDER BY id DESC), string_agg(DISTINCT s, '' ORDER BY s) FROM a;
SELECT count(*), sum(k), avg(k), var_pop(k), corr(k, w), regr_count(k, w) FROM nothing;
SELECT 1 FROM a HAVING count(*) > 1;
SELECT 1 FROM nothing GROUP BY ();
SELECT k, s, grouping(k, s), count(*) FROM a GROUP BY CUBE (k, s);
SELECT k, s, id, grouping(id) FROM a GROUP BY k, ROLLUP ((s, id));
SELECT k, s, count(k) FROM a GROUP BY GROUPING SETS (ROLLUP (k, s), (s), (), k) ORDER BY grouping(k), 1, 2, 3;
SELECT k, s, count(*) FROM a GROUP BY GROUPING SETS (k, GROUPING SETS (s, ()));
SELECT k, count(*) FROM a GROUP BY DISTINCT ROLLUP (k), ROLLUP (k);
SELECT k + 1, count(*) FROM a GROUP BY ROLLUP ((k) + 1) HAVING k + 1 IS NULL;
SELECT percentile_cont(0.3) WITHIN GROUP (ORDER BY v), percentile_disc(0.5) WITHIN GROUP (ORDER BY s DESC), mode() WITHIN GROUP (ORDER BY k) FROM a;
SELECT k, round(variance(id), 8), round(stddev_pop(v), 8), round(var_samp(v / 3), 8) FROM a GROUP BY k;
SELECT round(stddev(1e9::float8 + id / 8.0::float8)::numeric, 8), round(corr(1e9::float8 + id, k)::numeric, 8), round(regr_slope(v, id)::numeric, 8), round(regr_intercept(v, id)::numeric, 8), round(regr_r2(v, id)::numeric, 8), round(covar_samp(v, k)::numeric, 8), regr_avgx(v, k), round(regr_sxy(v, k)::numeric, 8) FROM a;
SELECT count(DISTINCT (k, s)), count(DISTINCT (k / 2, s IS NULL)) FROM a;
-- expect: 0A000
SELECT variance(DISTINCT k) FROM a;
SELECT id FROM a GROUP BY k;
SELECT count(*) FROM a WHERE sum(k) > 1;
SELECT sum(count(*)) FROM a;
SELECT count(*) FROM a GROUP BY 1;
SELECT k FROM a GROUP BY 2;
SELECT sum(s) FROM a;
SELECT abs(k) FILTER (WHERE true) FROM a;
SELECT grouping(id) FROM a GROUP BY k;
-- Windows.
SELECT id, rank() OVER w, sum(v) OVER (w ROWS BETWEEN 1 PRECEDING AND CURRENT ROW), lag(v, 1, 0) OVER w, lead(s) OVER w, ntile(2) OVER w, nth_value(id, 2) OVER w, avg(id) OVER w FROM a WINDOW p AS (PARTITION BY s), w AS (p ORDER BY id);
SELECT id, sum(id) OVER (ORDER BY k RANGE BETWEEN 1 PRECEDING AND 1 FOLLOWING), count(*) OVER (ORDER BY v DESC RANGE 1.505 PRECEDING), sum(id) OVER (ORDER BY k GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE TIES), sum(id) OVER (PARTITION BY s ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING EXCLUDE CURRENT ROW) FROM a;
SELECT id, count(*) OVER (ORDER BY DATE '2020-01-01' + id RANGE BETWEEN '2 days' PRECEDING AND INTERVAL '1 day' FOLLOWING), round(stddev(v::float8) OVER (ORDER BY id)::numeric, 6) FROM a;
SELECT k, sum(count(*)) OVER (ORDER BY k), rank() OVER (ORDER BY sum(v), k) FROM a GROUP BY k;
SELECT id FROM a WHERE rank() OVER () = 1;
SELECT rank() FROM a;
SELECT sum(k) OVER nowhere FROM a;
SELECT sum(k) OVER (ROWS -1 PRECEDING) FROM a;
SELECT sum(k) OVER (RANGE 1 PRECEDING) FROM a;
-- Order and limits.
SELECT id AS k, k AS id FROM a ORDER BY k DESC;
SELECT s FROM a ORDER BY v NULLS FIRST, 1 OFFSET 1 LIMIT 3;
SELECT k FROM a ORDER BY k FETCH FIRST ROW WITH TIES;
SELECT id FROM a ORDER BY id USING > OFFSET 2 ROWS FETCH NEXT 2 ROWS ONLY;
SELECT id FROM a ORDER BY id LIMIT ALL OFFSET NULL;
(SELECT id FROM a) ORDER BY -id LIMIT 2;
SELECT DISTINCT ON (k) k, id FROM a ORDER BY k, id DESC;
SELECT DISTINCT k, 'x', k FROM a ORDER BY 1;
SELECT DISTINCT k FROM a ORDER BY id;
SELECT DISTINCT ON (k) id FROM a ORDER BY id;
SELECT id, k AS id FROM a ORDER BY id;
SELECT id FROM a LIMIT -1;
-- Set operations and WITH.
SELECT k FROM a UNION SELECT k FROM b UNION ALL SELECT NULL UNION ALL SELECT '3' ORDER BY 1;
SELECT k FROM a INTERSECT ALL SELECT k FROM b;
SELECT k FROM b EXCEPT ALL SELECT k FROM a;
SELECT k, s FROM a EXCEPT SELECT k, s FROM b INTERSECT SELECT k, 'x' FROM r;
SELECT v FROM a UNION ALL SELECT 1 UNION ALL (SELECT w FROM b ORDER BY id LIMIT 1);
SELECT k FROM a UNION SELECT s FROM a;
SELECT k FROM a UNION SELECT k, s FROM a;
SELECT k FROM a UNION SELECT k FROM b ORDER BY k + 1;
VALUES (1, 'a'), (2.5, NULL) ORDER BY 1 DESC;
WITH a AS (SELECT k FROM a WHERE k > 1), t(x) AS (SELECT k + 1 FROM a) SELECT * FROM t JOIN a ON x = k ORDER BY x;
WITH t AS (SELECT random() AS x) SELECT p.x = q.x FROM t p, t q;
WITH RECURSIVE t(n, f, path) AS (SELECT 1, 1.0, 'a' UNION ALL SELECT n + 1, f * 1.5, path || n FROM t WHERE n < 5) SELECT * FROM t;
WITH RECURSIVE reach AS (SELECT 9 AS k UNION SELECT w FROM reach JOIN b USING (k)) SELECT * FROM reach;
WITH RECURSIVE t(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM t) SELECT * FROM t LIMIT 3;
WITH RECURSIVE t(n) AS (SELECT n FROM t UNION SELECT 1) SELECT * FROM t;
WITH RECURSIVE t(n) AS (SELECT 1 UNION SELECT max(n) FROM t) SELECT * FROM t;
WITH RECURSIVE t(n) AS (SELECT 1 UNION SELECT n + 0.5 FROM t) SELECT * FROM t;
WITH RECURSIVE t(n) AS ((SELECT 1 UNION ALL SELECT n + 1 FROM t WHERE n < 3)) SELECT * FROM t;
-- A key is recognised after an operator has recast it, and a subquery by its spelling.
SELECT k::bigint = 1, k::bigint IN (1, 3) FROM a GROUP BY k::bigint;
SELECT k::numeric + 1, k::numeric > 1 FROM a GROUP BY k::numeric;
SELECT coalesce(v, 0), coalesce(v, 0) + 0.25 FROM a GROUP BY coalesce(v, 0) HAVING coalesce(v, 0) < 3;
SELECT (SELECT name FROM r WHERE r.k = a.k), count(*) FROM a GROUP BY (SELECT name FROM r WHERE r.k = a.k);
SELECT true = key ~ 'x' FROM a t(id, k, v, key);
INSERT INTO nothing TABLE nothing;

-- A whole row IS NULL if all its fields are, and IS NOT NULL if none is.
CREATE TABLE pairs_with_nulls (a int, b text) DISTRIBUTED BY (a);
INSERT INTO pairs_with_nulls VALUES (1, 'x'), (2, NULL), (NULL, NULL);
SELECT t.* IS NULL, t.* IS NOT NULL, a FROM pairs_with_nulls t ORDER BY a;
SELECT i FROM generate_series(1, 3) g(i) LEFT JOIN pairs_with_nulls t ON t.a = i WHERE t.* IS NULL;
SELECT a, (SELECT script_query_clauses.pairs_with_nulls.* NOTNULL) FROM pairs_with_nulls ORDER BY a;
-- expect: 0A000
WITH RECURSIVE early AS (SELECT * FROM pairs_with_nulls), pairs_with_nulls AS (SELECT 7) SELECT * FROM early;
-- expect: 0A000
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n % 3 + 1 FROM r) CYCLE n SET is_cycle USING path SELECT n FROM r;
-- expect: 0A000
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 3) SEARCH DEPTH FIRST BY n SET place SELECT n FROM r;
SELECT * FROM (SELECT 1) cycle, (SELECT 2) search;
