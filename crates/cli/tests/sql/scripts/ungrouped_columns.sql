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

-- A cast that an operator adds by itself matches the same cast in a key.
CREATE TABLE named (a int, name varchar(10), day date) DISTRIBUTED BY (a);
INSERT INTO named VALUES (1, 'x', '2025-01-01'), (4, 'y', '2024-01-02'), (4, 'y', NULL);
SELECT upper(name), name = 'x', count(*) FROM named GROUP BY ROLLUP (name::text);
SELECT sqrt(a), count(*) FROM named GROUP BY a::float8;
SELECT to_char(day, 'YYYY') FROM named GROUP BY day::timestamptz;
SELECT upper(name) FROM named GROUP BY name::varchar(1);

-- Only the query that has the USING clause knows what its column is made of.
CREATE TABLE wide (a bigint) DISTRIBUTED BY (a);
INSERT INTO wide VALUES (1), (3);
SELECT a, count(*) FROM wide RIGHT JOIN t USING (a) GROUP BY t.a;
SELECT count(*), a FROM (SELECT a FROM wide RIGHT JOIN t USING (a)) s;
SELECT a FROM (SELECT a, t.a AS own FROM wide RIGHT JOIN t USING (a)) s GROUP BY own;
SELECT a, count(*) FROM (SELECT a FROM wide FULL JOIN t USING (a)) s GROUP BY a;
