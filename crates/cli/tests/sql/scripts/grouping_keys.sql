-- Which expressions are the same key of GROUP BY, and which are not.
CREATE TABLE t (a int, b int, s text);
INSERT INTO t VALUES (1, 10, 'x'), (1, 20, 'y'), (2, 30, 'z'), (NULL, 40, NULL);
CREATE TABLE u (a bigint);
INSERT INTO u VALUES (1), (7);

-- Two outputs with one expression are two keys.
SELECT a AS x, a AS y, count(*) FROM t GROUP BY GROUPING SETS ((x), (y));
SELECT a AS x, a AS y, sum(b) FROM t GROUP BY x, ROLLUP (y);
SELECT a + 1 AS x, a + 1 AS y, count(*) FROM t GROUP BY y, CUBE (x);
SELECT s AS x, s AS y, s || '!' FROM t GROUP BY GROUPING SETS ((2), (1));
SELECT a AS x, a AS y, count(*) FROM t GROUP BY ROLLUP (a);
SELECT a AS x, a AS y, count(*) FROM t GROUP BY 1, 2;
SELECT 1 AS x, 1 AS y, count(*) FROM t GROUP BY ROLLUP (1), a;
SELECT b / 3.0 AS x, b / 3.0 AS y FROM t WHERE b = 30 GROUP BY x, ROLLUP (y);

-- A key that holds a subquery.
SELECT abs(a + (SELECT max(a) FROM u)) FROM t GROUP BY a + (SELECT max(a) FROM u);
SELECT a + (SELECT 1), -(a + (SELECT 1)), sum(a + (SELECT 1)) FROM t GROUP BY 1 HAVING a + (SELECT 1) > 2;
SELECT a IN (TABLE u) AS known, NOT a IN (TABLE u) FROM t GROUP BY known;
SELECT a IN (TABLE u) AS known, grouping(a IN (TABLE u)) FROM t GROUP BY ROLLUP (known);
SELECT count(*) FROM t GROUP BY (SELECT min(u.a) FROM u WHERE u.a > t.a) ORDER BY -(SELECT min(u.a) FROM u WHERE u.a > t.a);
SELECT (SELECT max(a) FROM u), (SELECT max(a) FROM u), count(*) FROM t GROUP BY 1;
SELECT a + (SELECT 2) FROM t GROUP BY a + (SELECT 1);
SELECT a + (SELECT count(*)) FROM t GROUP BY a + (SELECT count(*));
SELECT (SELECT count(a)) + 1 FROM t GROUP BY (SELECT count(a));

-- A column that USING makes stands for the expression that it is made by.
SELECT a FROM t LEFT JOIN u USING (a) GROUP BY t.a;
SELECT a, count(*) FROM t FULL JOIN u USING (a) GROUP BY ROLLUP (t.a, u.a);
SELECT a FROM t FULL JOIN u USING (a) GROUP BY t.a;
SELECT t.a::bigint FROM t LEFT JOIN u USING (a) GROUP BY a;
SELECT a, t.a = u.a FROM t LEFT JOIN u USING (a) GROUP BY GROUPING SETS ((1), (t.a, u.a));
SELECT a::bigint, a + 1::bigint FROM t GROUP BY GROUPING SETS ((1), (t.a));

-- The fraction of a percentile is one value for a group.
SELECT percentile_cont(b / 100.0) WITHIN GROUP (ORDER BY a) FROM t;
SELECT percentile_cont((SELECT b / 100.0)) WITHIN GROUP (ORDER BY a) FROM t;
SELECT a, percentile_cont(a / 4.0) WITHIN GROUP (ORDER BY b) FROM t GROUP BY a;
SELECT percentile_cont((SELECT 0.5)) WITHIN GROUP (ORDER BY b) FROM t;
SELECT (SELECT percentile_disc(f) WITHIN GROUP (ORDER BY a) FROM (VALUES (0.3)) v(f) GROUP BY f) FROM t;
SELECT (SELECT percentile_disc(a / 4.0) WITHIN GROUP (ORDER BY u.a) FROM u) FROM t;

-- Aggregates of one query do not nest, even from within a subquery.
SELECT (SELECT max(min(a))) FROM t;
SELECT (SELECT max(a) FILTER (WHERE sum(b) > 0)) FROM t;
SELECT (SELECT max(min(t.a) + u.a) FROM u) FROM t;

-- json has no equality.
SELECT to_json(a) FROM t ORDER BY 1;
SELECT count(*) FROM t GROUP BY to_json(a);
SELECT DISTINCT to_json(a) FROM t;
SELECT count(DISTINCT to_json(a)) FROM t;
SELECT count(*) OVER (PARTITION BY to_json(a)) FROM t;
SELECT to_json(1) UNION SELECT to_json(2);
SELECT to_json(1) EXCEPT SELECT to_json(2);
SELECT to_json(1) UNION ALL SELECT to_json(2);
