-- Statements on which the fuzzer found Ledgerline and PostgreSQL to differ, made small.
CREATE TABLE copied (id int, k int) DISTRIBUTED REPLICATED;
CREATE TABLE spread (id int, k int) DISTRIBUTED BY (id);
INSERT INTO copied VALUES (1, 1), (2, NULL), (3, 2);
INSERT INTO spread VALUES (1, 2), (2, 2), (3, NULL), (4, 1);

-- A subquery that is known to be empty left no replicated scan to delete from, and the statement was refused.
DELETE FROM copied c WHERE EXISTS (SELECT 1 FROM spread s WHERE s.k = c.k AND s.id < NULL::int);
-- Likewise when the empty rows were stored, for a subquery's domain.
DELETE FROM copied c USING (SELECT DISTINCT k FROM spread ORDER BY k FETCH FIRST 1 ROW WITH TIES) top
WHERE c.k = top.k AND c.id = NULL::int AND (c.k, c.id) NOT IN (
    SELECT s.k, s.id FROM spread s WHERE EXISTS (SELECT 1 FROM copied d WHERE s.k = d.k AND (c.k <= 0 OR d.id IS NOT NULL)));

-- The CASE's condition went into the subquery to guard its division, and was then taken for an ungrouped column.
SELECT id, CASE WHEN k + 1 > 2 THEN (SELECT max(c.id / (s.id - 4)) FROM copied c) END FROM spread s GROUP BY k + 1, id;

-- Inside a lateral query, each subquery stored the result of those before it, and so doubled the plan.
SELECT s.id, counts.* FROM spread s, LATERAL (SELECT
    (SELECT count(*) FROM copied WHERE k + 0 > top.k), (SELECT count(*) FROM copied WHERE k + 1 > top.k),
    (SELECT count(*) FROM copied WHERE k + 2 > top.k), (SELECT count(*) FROM copied WHERE k + 3 > top.k),
    (SELECT count(*) FROM copied WHERE k + 4 > top.k), (SELECT count(*) FROM copied WHERE k + 5 > top.k),
    (SELECT count(*) FROM copied WHERE k + 6 > top.k), (SELECT count(*) FROM copied WHERE k + 7 > top.k),
    (SELECT count(*) FROM copied WHERE k + 8 > top.k), (SELECT count(*) FROM copied WHERE k + 9 > top.k),
    (SELECT count(*) FROM copied WHERE k + 10 > top.k), (SELECT count(*) FROM copied WHERE k + 11 > top.k),
    (SELECT count(*) FROM copied WHERE k + 12 > top.k), (SELECT count(*) FROM copied WHERE k + 13 > top.k),
    (SELECT count(*) FROM copied WHERE k + 14 > top.k), (SELECT count(*) FROM copied WHERE k + 15 > top.k)
    FROM (SELECT k FROM spread WHERE id > s.id ORDER BY id LIMIT 2) top) counts;

-- A hash aggregate marked "no key sought yet" with the complement of the batch's first key, which can be a key too.
SELECT n, count(*)
FROM ((VALUES (9223372036854775807), (-9223372036854775807 - 1), (0)) UNION ALL (VALUES (0::bigint), (-1))) v(n) GROUP BY n;

-- A CASE whose branches are all NULL lost its length.
SELECT mode() WITHIN GROUP (ORDER BY CASE id WHEN 1 THEN NULL::char(7) END) FROM spread;

-- Several averages beneath several computing projections overflowed the planner's stack.
CREATE TABLE averaged (k int, v int) DISTRIBUTED BY (k);
INSERT INTO averaged VALUES (1, 1), (1, 2), (2, 5), (3, 1);
SELECT w + 1 FROM (SELECT w + 1 AS w FROM (SELECT w + 1 AS w
FROM (SELECT (SELECT avg(v) + avg(v + 1) + avg(v + 2) + avg(v + 3) + avg(v + 4) + count(*) FROM averaged b WHERE b.k = a.k) AS w FROM averaged a) p) q) r
ORDER BY 1;
