-- PostgreSQL has no plan for these joins, so each is compared with a left join and an anti join, which it does answer.
-- The full join itself goes to Ledgerline alone. It divides by the number of rows that differ, which must be zero.
CREATE TABLE a (id int, k int) DISTRIBUTED BY (id);
CREATE TABLE b (id int, k int) DISTRIBUTED BY (k);
INSERT INTO a VALUES (1, 1), (2, 2), (2, 2), (3, NULL), (4, NULL), (5, 9);
INSERT INTO b VALUES (11, 0), (12, 2), (13, NULL), (14, 3), (14, 3), (15, 7);

CREATE VIEW same_key AS SELECT a.id AS a, b.id AS b FROM a LEFT JOIN b ON a.k IS NOT DISTINCT FROM b.k
UNION ALL SELECT NULL, b.id FROM b WHERE NOT EXISTS (SELECT FROM a WHERE a.k IS NOT DISTINCT FROM b.k);
SELECT * FROM same_key;
-- expect: 22012
WITH joined AS (SELECT a.id AS a, b.id AS b FROM a FULL JOIN b ON a.k IS NOT DISTINCT FROM b.k)
SELECT 1 / count(*) FROM ((TABLE joined EXCEPT ALL TABLE same_key) UNION ALL (TABLE same_key EXCEPT ALL TABLE joined)) different;

CREATE VIEW smaller_key AS SELECT a.id AS a, b.id AS b FROM a LEFT JOIN b ON a.k < b.k
UNION ALL SELECT NULL, b.id FROM b WHERE NOT EXISTS (SELECT FROM a WHERE a.k < b.k);
SELECT * FROM smaller_key;
-- expect: 22012
WITH joined AS (SELECT a.id AS a, b.id AS b FROM a FULL JOIN b ON a.k < b.k)
SELECT 1 / count(*) FROM ((TABLE joined EXCEPT ALL TABLE smaller_key) UNION ALL (TABLE smaller_key EXCEPT ALL TABLE joined)) different;

CREATE VIEW one_side AS SELECT a.id AS a, b.id AS b FROM a LEFT JOIN b ON a.id = 1 AND b.k > 2
UNION ALL SELECT NULL, b.id FROM b WHERE NOT EXISTS (SELECT FROM a WHERE a.id = 1 AND b.k > 2);
SELECT * FROM one_side;
-- expect: 22012
WITH joined AS (SELECT a.id AS a, b.id AS b FROM a FULL JOIN b ON a.id = 1 AND b.k > 2)
SELECT 1 / count(*) FROM ((TABLE joined EXCEPT ALL TABLE one_side) UNION ALL (TABLE one_side EXCEPT ALL TABLE joined)) different;
