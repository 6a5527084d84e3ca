-- A column that is only part of a grouping key may not be used by itself, nor the key inside a subquery.
CREATE TABLE t (a int, b int, day date) DISTRIBUTED BY (a);
INSERT INTO t VALUES (1, 2, '2025-01-01'), (2, 0, '2025-01-02'), (2, 1, NULL);
SELECT (SELECT count(*) FROM t u WHERE u.a = t.a + t.b) FROM t GROUP BY a + b;
SELECT 1 FROM t GROUP BY a + b HAVING EXISTS (SELECT 1 FROM t u WHERE u.a = t.a + t.b);
SELECT a FROM t GROUP BY a::bigint;
SELECT day FROM t GROUP BY day::timestamp;

SELECT a::bigint = 2, a::bigint IN (1, 5), day::timestamp < '2025-01-02' FROM t GROUP BY a::bigint, day::timestamp;
SELECT (SELECT count(*) FROM t u WHERE u.a = t.a) FROM t GROUP BY ROLLUP (a);
SELECT a + b IN (SELECT a FROM t) FROM t GROUP BY a + b;
SELECT CASE WHEN a + b > 2 THEN (SELECT max(u.a / t.b) FROM t u) END FROM t GROUP BY a + b, b;
