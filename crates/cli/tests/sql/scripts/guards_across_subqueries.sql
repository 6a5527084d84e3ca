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
-- An outer join that keeps only its unmatched rows.
SELECT t.id FROM t LEFT JOIN (SELECT k + 0 AS k FROM u) v ON t.id = v.k AND CASE WHEN t.a > 5 THEN 1 < (SELECT x FROM u) END WHERE v.k IS NULL;

-- Many subqueries after it must not make a guard too large to use.
SELECT id FROM t WHERE CASE WHEN id > 100 OR id > 101 OR id > 102 OR id > 103 OR id > 104 OR id > 105 OR id > 106 OR id > 107 OR id > 108 OR id > 109
    THEN 1 < (SELECT x FROM u) END
    OR a IN (SELECT x FROM u WHERE k = 0) OR a IN (SELECT x FROM u WHERE k = 1) OR a IN (SELECT x FROM u WHERE k = 2)
    OR a IN (SELECT x FROM u WHERE k = 4) OR a IN (SELECT x FROM u WHERE k = 5) OR a IN (SELECT x FROM u WHERE k = 6)
    OR a IN (SELECT x FROM u WHERE k = 8) OR a IN (SELECT x FROM u WHERE k = 9) OR a IN (SELECT x FROM u WHERE k = 10)
    OR a IN (SELECT x FROM u WHERE k = 12) OR a IN (SELECT x FROM u WHERE k = 13) OR a IN (SELECT x FROM u WHERE k = 14)
    OR a IN (SELECT x FROM u WHERE k = 16) OR a IN (SELECT x FROM u WHERE k = 17) OR a IN (SELECT x FROM u WHERE k = 18)
    OR a IN (SELECT x FROM u WHERE k = 20) OR a IN (SELECT x FROM u WHERE k = 21) OR a IN (SELECT x FROM u WHERE k = 22)
    OR a IN (SELECT x FROM u WHERE k = 24) OR a IN (SELECT x FROM u WHERE k = 25) OR a IN (SELECT x FROM u WHERE k = 26)
    OR a IN (SELECT x FROM u WHERE k = 28) OR a IN (SELECT x FROM u WHERE k = 29) OR a IN (SELECT x FROM u WHERE k = 30)
    OR a IN (SELECT x FROM u WHERE k = 32) OR a IN (SELECT x FROM u WHERE k = 33) OR a IN (SELECT x FROM u WHERE k = 34)
    OR a IN (SELECT x FROM u WHERE k = 36) OR a IN (SELECT x FROM u WHERE k = 37) OR a IN (SELECT x FROM u WHERE k = 38)
    OR a IN (SELECT x FROM u WHERE k = 40) OR a IN (SELECT x FROM u WHERE k = 41) OR a IN (SELECT x FROM u WHERE k = 42)
    OR a IN (SELECT x FROM u WHERE k = 44) OR a IN (SELECT x FROM u WHERE k = 45) OR a IN (SELECT x FROM u WHERE k = 46)
    OR a IN (SELECT x FROM u WHERE k = 48) OR a IN (SELECT x FROM u WHERE k = 49) OR a IN (SELECT x FROM u WHERE k = 50)
    OR a IN (SELECT x FROM u WHERE k = 52) OR a IN (SELECT x FROM u WHERE k = 53) OR a IN (SELECT x FROM u WHERE k = 54)
    OR a IN (SELECT x FROM u WHERE k = 56) OR a IN (SELECT x FROM u WHERE k = 57) OR a IN (SELECT x FROM u WHERE k = 58)
    OR a IN (SELECT x FROM u WHERE k = 60) OR a IN (SELECT x FROM u WHERE k = 61) OR a IN (SELECT x FROM u WHERE k = 62)
    OR a IN (SELECT x FROM u WHERE k = 64) OR a IN (SELECT x FROM u WHERE k = 65) OR a IN (SELECT x FROM u WHERE k = 66)
    OR a IN (SELECT x FROM u WHERE k = 68) OR a IN (SELECT x FROM u WHERE k = 69) OR a IN (SELECT x FROM u WHERE k = 70);

-- An outer join's key needs a subquery, and the rest of its condition another column that is computed from it.
SET ledgerline.speculative_subqueries = off;
SET ledgerline.disabled_rules = 'predicate_pushdown';
SELECT s.id, u.k FROM (SELECT id, next, next * 0.5 AS half FROM (SELECT id, (SELECT k FROM u WHERE x = a) AS next FROM t) n) s
LEFT JOIN u ON s.next = u.k AND s.half > u.x;
