-- An expression of outer values is evaluated for each row of the subquery, so it cannot fail if the subquery has none.
CREATE TABLE o (a smallint, x int) DISTRIBUTED BY (a);
INSERT INTO o VALUES (1, 5), (20000, 0), (3, 2), (NULL, NULL);
CREATE TABLE nothing (id bigint, f numeric(12,1)) DISTRIBUTED BY (f);
CREATE TABLE few (id bigint, f numeric(12,1)) DISTRIBUTED BY (f);
INSERT INTO few VALUES (1, 2), (2, 6), (3, 5);

SELECT a, (SELECT sum(id) FROM nothing WHERE f = a + a) FROM o;
SELECT a, (SELECT count(*) FROM nothing WHERE id = 10 / x) FROM o;
SELECT a, (SELECT count(*) FROM few WHERE id > 3 AND f = a + a) FROM o;
SELECT a, (SELECT count(*) FROM few JOIN nothing USING (id) WHERE few.f = a + a) FROM o;
SELECT a, CASE WHEN a > 1 THEN (SELECT max(id) FROM nothing WHERE f < a + a) END FROM o;

-- A condition on outer values alone is tested first, even then. A probe would find the join needless, and skip it.
SET ledgerline.force_probes = off;
SELECT a, (SELECT count(*) FROM nothing WHERE 10 / x > 2) FROM o;
RESET ledgerline.force_probes;

-- With rows it is evaluated, and fails unless it is guarded.
SELECT a, (SELECT sum(id) FROM few WHERE f = a + a) FROM o;
SELECT a, CASE WHEN a < 100 THEN (SELECT sum(id) FROM few WHERE id < 3 AND f = a + a) END FROM o;
