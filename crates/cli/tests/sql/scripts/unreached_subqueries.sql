-- A subquery fails only if it is asked about a row for which it fails.
CREATE TABLE t (a int, b int, s text) DISTRIBUTED BY (b);
CREATE TABLE u (k int, x int, s text) DISTRIBUTED RANDOMLY;
CREATE TABLE wanted (a int) DISTRIBUTED REPLICATED;
CREATE TABLE nothing (a int) DISTRIBUTED BY (a);
INSERT INTO t VALUES (1, 10, '1,2'), (1, 20, 'none'), (2, 30, '3');
INSERT INTO u VALUES (1, 5, '7'), (1, 2, '8'), (2, 1, '9'), (3, 0, 'bad'), (3, 2147483647, 'worse');
INSERT INTO wanted VALUES (2);

-- CASE, COALESCE, AND, OR and FILTER guard any kind of failure in any kind of subquery.
SELECT CASE WHEN s <> 'none' THEN a IN (SELECT unnest(string_to_array(s, ',')::int[])) END FROM t ORDER BY b;
SELECT coalesce(b, (SELECT t.b / (u.b - v.b) FROM (SELECT b FROM t x WHERE x.b <= t.b ORDER BY b DESC LIMIT 1) u, (SELECT b FROM t x WHERE x.b >= t.b ORDER BY b LIMIT 1) v)) FROM t ORDER BY 1;
SELECT k, CASE WHEN k < 3 THEN (SELECT sum(v.s::int) FROM u v WHERE v.k = u.k) ELSE -1 END FROM u;
SELECT k, CASE WHEN k = 3 THEN 0 WHEN 10 / x > 2 THEN (SELECT u.s::int) ELSE (SELECT max(b / x) FROM t) END FROM u;
SELECT k, k = 3 OR EXISTS (SELECT FROM t WHERE b > u.s::int), k <> 3 AND 10 / x IN (SELECT a FROM t) FROM u;
SELECT k FROM u WHERE k = 3 OR s::int NOT IN (SELECT b / x FROM t);
SELECT sum((SELECT max(x + b) FROM t)) FILTER (WHERE k < 3), count(CASE WHEN k = 2 THEN (SELECT x FROM u v WHERE v.k = u.k) END) FROM u;
SELECT k, CASE WHEN (SELECT count(*) FROM t WHERE a = k) > 0 THEN (SELECT min(b / x) FROM t) END FROM u;
SELECT k, CASE WHEN k < 3 THEN ARRAY(SELECT b / x FROM t ORDER BY b) END FROM u;
SELECT k, CASE WHEN k < 3 THEN (SELECT count(*) FROM generate_series(1, 10, x)) END FROM u;
SELECT k, CASE WHEN k < 3 THEN (SELECT max((SELECT sum(v.s::int) FROM u v WHERE v.k = u.k + t.a - t.a)) FROM t) END FROM u;
SELECT sum((SELECT n FROM (VALUES (1), (3)) c(n) WHERE n <= x)) FILTER (WHERE x % 3 <> 0) FROM (SELECT 120 AS x) v;
-- Those that reach it still fail.
SELECT CASE WHEN k > 2 THEN (SELECT sum(v.s::int) FROM u v WHERE v.k = u.k) END FROM u;
SELECT k = 2 OR (SELECT b FROM t WHERE a = k) > 0 FROM u;
SELECT a, (SELECT sum(10 / x) FROM u WHERE k = a + 1) FROM t;
SELECT a, (SELECT sum(10 / x) FROM u) FROM t;

-- An uncorrelated subquery that no row reaches.
SELECT CASE WHEN a > 5 THEN (SELECT sum(10 / x) FROM u) END, coalesce(a, (SELECT max(s::int) FROM u)) FROM t;
SELECT CASE WHEN a > 5 THEN (SELECT 1 / (count(*) - 5) FROM u) END, a < 5 OR a IN (SELECT x FROM u WHERE s::int > 0) FROM t;
SELECT (SELECT sum(10 / x) FROM u) FROM nothing;
SELECT a FROM t WHERE b < 0 AND a > (SELECT count(*) FROM u JOIN t v ON u.s::int = v.b);
WITH c AS (SELECT 10 / x AS q FROM u) SELECT CASE WHEN a > 5 THEN (SELECT min(q) FROM c) + (SELECT max(q) FROM c) END FROM t;

-- Inner rows that no outer row selects.
SELECT a, (SELECT sum(10 / x) FROM u WHERE k = a), (SELECT s::int FROM u WHERE k = a ORDER BY x LIMIT 1) FROM t;
SELECT a, (SELECT count(*) FROM u WHERE k = a AND s::int > 7), (SELECT max(x + 1) FROM u WHERE k = a) FROM t;
SELECT a, total FROM t, LATERAL (SELECT sum(s::int) AS total FROM u WHERE k = a) l;
SELECT a, (SELECT max((SELECT v.x FROM u v WHERE v.k = u.k)) FROM u WHERE k = a) FROM t WHERE a = 2;

-- A column that nothing uses, and rows that a filter, join or limit drops.
SELECT count(*) FROM (SELECT (SELECT b FROM t u WHERE u.a = t.a) FROM t) x;
SELECT a FROM (SELECT a, (SELECT sum(10 / x) FROM u) FROM t GROUP BY ROLLUP (a)) x;
SELECT * FROM (SELECT k, (SELECT sum(b / x) FROM t) + 1 FROM u) v WHERE k < 3;
-- Here it is predicate_pushdown that spares the rows, so it must be enabled.
SET ledgerline.disabled_rules = '';
SELECT * FROM (SELECT k, (SELECT sum(b / x) FROM t) FROM u UNION ALL SELECT 1, 2) v JOIN wanted ON k = a WHERE k < 3;
SELECT * FROM (SELECT k, max((SELECT sum(b / x) FROM t)) FROM u GROUP BY k ORDER BY k) v WHERE k < 3;
RESET ledgerline.disabled_rules;
SELECT * FROM (SELECT a, (SELECT x FROM u WHERE k = a) FROM t) v JOIN wanted USING (a);
SELECT CASE WHEN a = 2 THEN x END FROM (SELECT a, (SELECT x FROM u WHERE k = a) FROM t) v;
SELECT a, (SELECT x FROM u WHERE k = a) FROM t ORDER BY b DESC LIMIT 1;
SELECT x, (SELECT sum(b / x) FROM t), k IN (SELECT a FROM t) FROM u ORDER BY k, x DESC LIMIT 2 OFFSET 1;
WITH c AS MATERIALIZED (TABLE u) SELECT k, x, (SELECT max(d.x / c.x) FROM c d) FROM c ORDER BY k, x LIMIT 3;
WITH c AS MATERIALIZED (TABLE u) SELECT k, CASE WHEN x <> 0 THEN (SELECT max(d.x / c.x) FROM c d) END FROM c;
SELECT n + 0 * random() FROM (SELECT (SELECT count(*) FROM t WHERE b > x * 5) AS n FROM u WHERE k < 3 ORDER BY x) v LIMIT 1;

-- A write whose first plan fails needlessly is made once, also after other writes of its transaction.
CREATE TABLE kept (a int, total bigint) DISTRIBUTED BY (a);
BEGIN;
INSERT INTO kept VALUES (1, 0), (2, 0);
INSERT INTO kept SELECT a, (SELECT sum(s::int) FROM u WHERE k = a) FROM t;
UPDATE kept SET total = total + (SELECT sum(10 / x) FROM u WHERE k = a);
INSERT INTO kept VALUES (2, -5);
DELETE FROM kept WHERE a = 2 AND total > (SELECT max(s::int) + 1 FROM u WHERE k = a);
UPDATE kept SET total = CASE WHEN a <> 2 THEN (SELECT max(b / (kept.a - 2)) FROM t) END;
DELETE FROM kept WHERE CASE WHEN a > 5 THEN (SELECT sum(10 / x) FROM u) > 1 END;
COMMIT;
TABLE kept;

-- Here the first plan can fail while it is writing.
CREATE TABLE source AS SELECT i, CASE WHEN i = 77 THEN 3 ELSE 2 END AS a FROM generate_series(1, 200) i DISTRIBUTED BY (i);
CREATE TABLE target (i int, x int) DISTRIBUTED BY (i);
INSERT INTO target SELECT i, x FROM (SELECT i, a, (SELECT x FROM u WHERE k = a) FROM source) v JOIN wanted USING (a);
SELECT count(*), count(DISTINCT i), sum(x) FROM target;

-- A call of set_config is made once too.
SET application_name = 'once';
WITH named AS MATERIALIZED (SELECT set_config(name, setting || '!', false) AS name FROM pg_settings WHERE name = 'application_name') SELECT name, (SELECT sum(10 / x) FROM u WHERE k = length(name) - 3) FROM named UNION ALL SELECT name, 0 FROM named;
SHOW application_name;

-- A count from a subquery is checked as a constant one is.
SELECT a FROM t LIMIT (SELECT -1);
SELECT a FROM t OFFSET (SELECT -1);
SELECT a FROM nothing LIMIT (SELECT -1);
SELECT a FROM t WHERE false LIMIT (SELECT min(-b) FROM t) OFFSET 5;
SELECT a FROM nothing LIMIT (SELECT 0) OFFSET (SELECT min(-b) FROM t);
SELECT a FROM nothing LIMIT (SELECT -1) OFFSET (SELECT -1);
SELECT a FROM nothing OFFSET (SELECT min(-b) FROM t);
SELECT a FROM nothing ORDER BY a LIMIT (SELECT 1);
SELECT 'x', NULL, a, a FROM t ORDER BY a DESC LIMIT (SELECT 2);
WITH c AS (SELECT DISTINCT a FROM t) SELECT a, (SELECT max(b) FROM t WHERE t.a = c.a) FROM c UNION ALL (SELECT a, 0 FROM c ORDER BY a OFFSET (SELECT count(*) - 1 FROM c));
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL (SELECT n + 1 FROM (SELECT n FROM r LIMIT (SELECT 1)) l WHERE n < 4)) TABLE r;
SELECT a, (SELECT t.a FROM u ORDER BY x LIMIT t.a - 1) FROM t GROUP BY a;
SELECT (SELECT a FROM nothing LIMIT t.a - 2) FROM t;
SELECT b, ARRAY(SELECT x FROM u WHERE k = t.b / 10 - 1 ORDER BY x LIMIT t.a) FROM t;
SELECT CASE WHEN a = 2 THEN (SELECT a FROM nothing LIMIT t.a - 2) END FROM t;
SELECT a, b FROM t ORDER BY b LIMIT (SELECT NULL::int) OFFSET (SELECT 1);

-- A limit under one inequality.
SELECT x, (SELECT b FROM t WHERE b > u.x + 9 ORDER BY b DESC LIMIT 1), (SELECT count(*) FROM (SELECT FROM t WHERE u.x * 10 >= b LIMIT 2) l) FROM u WHERE k < 3;
SELECT k, l.b FROM u, LATERAL (SELECT b FROM t WHERE a = k AND b <= x * 10 ORDER BY b NULLS FIRST LIMIT 1 OFFSET 1) l WHERE k < 3;
SELECT x, (SELECT b FROM t WHERE b < x * 10 ORDER BY b DESC LIMIT 1) FROM u WHERE k < 3;

-- Guards in a window, in grouping sets and in an outer join's condition.
SELECT k, sum(CASE WHEN x <> 0 THEN (SELECT max(b / x) FROM t) END) OVER (PARTITION BY k) FROM u;
SELECT k, sum(CASE WHEN x <> 0 THEN (SELECT max(b / x) FROM t) END) FROM u GROUP BY ROLLUP (k);
SELECT k, w.a FROM u LEFT JOIN wanted w ON w.a = k OR CASE WHEN x <> 0 THEN (SELECT max(b / x) FROM t) > 10 END;
SELECT k, w.a FROM u LEFT JOIN wanted w ON w.a = k OR CASE WHEN s ~ '^[0-9]+$' THEN (SELECT max(b + u.s::int) FROM t) > 37 END;
SELECT k, w.a FROM u LEFT JOIN wanted w ON w.a = k AND CASE WHEN k > 5 THEN (SELECT sum(10 / x) FROM u) > 1 ELSE true END;
SELECT k, w.a FROM u LEFT JOIN wanted w ON CASE WHEN w.a = k THEN (SELECT max(b / x) FROM t) > 1 END;

-- A join that has no rows on one side computes neither the aggregates nor the CTEs of the other.
CREATE TABLE many AS SELECT i FROM generate_series(0, 9999) i DISTRIBUTED RANDOMLY;
ANALYZE many;
ANALYZE t;
-- Here it is probe_side_skipping that spares the rows, so it must be enabled.
SET ledgerline.disabled_rules = '';
SELECT * FROM (SELECT i, sum(10 / i) FROM many GROUP BY i) m JOIN t ON i = b AND length(s) = 9;
WITH c AS (SELECT i, sum(10 / i) AS q FROM many GROUP BY i) SELECT * FROM (TABLE c UNION ALL TABLE c ORDER BY q OFFSET 1) m JOIN t ON i = b AND length(s) = 9;
RESET ledgerline.disabled_rules;
WITH c AS (SELECT i, sum(i) AS q FROM many GROUP BY i) SELECT s, q, a, i FROM (TABLE c UNION ALL TABLE c) m JOIN t ON i = b AND length(s) = 4;
