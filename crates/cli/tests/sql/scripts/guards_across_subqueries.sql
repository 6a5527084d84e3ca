-- Found by the fuzzer. A guard must hold even if another subquery reads the guarded one, or computes a column that the guard tests.
CREATE TABLE t (id int, a int) DISTRIBUTED BY (id);
INSERT INTO t SELECT n, n % 3 FROM generate_series(1, 9) n;
CREATE TABLE u (k int, x int) DISTRIBUTED BY (k);
INSERT INTO u VALUES (6, 0), (12, 1), (3, 2);

-- The second subquery is about both sides, so the whole condition is evaluated inside a LATERAL item.
SELECT t.id, u.k FROM t LEFT JOIN u ON CASE WHEN t.id % 3 <> 0 THEN (SELECT min(x) FROM u v WHERE v.k = 12 / (t.id % 3)) END
    >= (SELECT count(*) FROM t s WHERE s.id > u.k + t.id);
SELECT t.id, u.k FROM u RIGHT JOIN t ON t.id % 2 = 0 OR 1 IN (SELECT x FROM u v WHERE v.k = 12 / (t.id % 2))
    OR EXISTS (SELECT FROM t s WHERE s.id > u.k + t.id);

-- A subquery reads the result of another.
SELECT id, (SELECT count(*) FROM u WHERE x < CASE WHEN id % 3 <> 0 THEN found END)
FROM (SELECT id, (SELECT max(x) FROM u WHERE k = 12 / (id % 3)) AS found FROM t) f WHERE id % 3 <> 0;

-- The guard tests a column that is computed from an earlier subquery.
SELECT id FROM (SELECT id, (SELECT count(*) FROM u) / id AS share FROM t) s
WHERE CASE WHEN share % 4 > 5 THEN 1 < (SELECT x FROM u) ELSE share > 0 END;
SELECT id FROM (SELECT id, length(CASE WHEN a IN (SELECT x FROM u WHERE x > 0) THEN 'abc' END) AS n FROM t) s
WHERE CASE WHEN n % 4 > 5 THEN 1 < (SELECT sum(12 / x) FROM u) ELSE n > 0 END;
-- The same in an outer join's condition, where the two subqueries come from different sides.
SELECT s.id, u.k FROM (SELECT id, (SELECT min(k) FROM u WHERE k > id) AS next FROM t) s
LEFT JOIN u ON s.id = u.x AND CASE WHEN next % 3 > 5 AND 1 < (SELECT x FROM u) THEN 0 ELSE 1 END <= u.k;

-- Many subqueries after it must not make a guard too large to use.
SELECT id FROM t WHERE CASE WHEN id % 3 > 5 THEN 1 < (SELECT x FROM u) END
    OR a IN (SELECT x + 1 FROM u WHERE k = id * 1)
    OR a IN (SELECT x + 2 FROM u WHERE k = id * 2)
    OR a IN (SELECT x + 3 FROM u WHERE k = id * 3)
    OR a IN (SELECT x + 4 FROM u WHERE k = id * 4)
    OR a IN (SELECT x + 5 FROM u WHERE k = id * 5)
    OR a IN (SELECT x + 6 FROM u WHERE k = id * 6)
    OR a IN (SELECT x + 7 FROM u WHERE k = id * 7)
    OR a IN (SELECT x + 8 FROM u WHERE k = id * 8);
