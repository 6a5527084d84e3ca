-- Statements on which the fuzzer found Ledgerline and PostgreSQL to differ, made small.
CREATE TABLE copied (id int, k int) DISTRIBUTED REPLICATED;
CREATE TABLE spread (id int, k int) DISTRIBUTED BY (id);
INSERT INTO copied VALUES (1, 1), (2, NULL), (3, 2);
INSERT INTO spread VALUES (1, 2), (2, 2), (3, NULL), (4, 1);

-- A subquery that is known to be empty left no replicated scan to delete from, and the statement was refused.
DELETE FROM copied c WHERE EXISTS (SELECT 1 FROM spread s WHERE s.k = c.k AND s.id < NULL::int);

-- The CASE's condition went into the subquery to guard its division, and was then taken for an ungrouped column.
SELECT id, CASE WHEN k + 1 > 2 THEN (SELECT max(c.id / (s.id - 4)) FROM copied c) END FROM spread s GROUP BY k + 1, id;
