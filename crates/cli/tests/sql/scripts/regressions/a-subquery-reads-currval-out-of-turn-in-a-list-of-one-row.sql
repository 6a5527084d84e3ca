-- A subquery is computed before the expression around it. Where `currval` could show that, the statement is refused.
CREATE TABLE one AS SELECT 1 AS id;
CREATE SEQUENCE s;
SELECT nextval('s');
-- expect: 0A000
SELECT nextval('s'), (SELECT currval('s') FROM one) FROM one LIMIT 1;
-- expect: 0A000
SELECT CASE WHEN (SELECT id FROM one) = 1 THEN nextval('s') + (SELECT currval('s')) END;
-- expect: 0A000
WITH w AS (SELECT currval('s') AS c FROM one) SELECT nextval('s'), (SELECT c FROM w);
-- expect: 0A000
SELECT (nextval('s') || '-' || (SELECT currval('s') FROM one))::varchar, currval('s');
-- expect: 0A000
SELECT nextval('s') = (SELECT currval('s') FROM one);
-- expect: 0A000
SELECT (SELECT currval('s') FROM one), nextval('s');
-- expect: 0A000
SELECT currval('s'), (SELECT nextval('s') FROM one);
-- expect: 0A000
SELECT currval('s'), nextval('s'), (SELECT currval('s')), nextval('s'), currval('s');
-- expect: 0A000
SELECT nextval('s') + NULL + (SELECT currval('s')), currval('s');
-- expect: 0A000
SELECT nextval('s') + (SELECT currval('s') FROM one WHERE id = 2);
-- expect: 0A000
WITH w AS (SELECT currval('s') AS c FROM one) SELECT nextval('s') IN (SELECT c FROM w);
-- expect: 0A000
SELECT nextval('s'), (SELECT currval('s') FROM one) FROM one ORDER BY id LIMIT 1;
-- expect: 0A000
SELECT currval('s'), (SELECT nextval('s') FROM one) FROM one ORDER BY id LIMIT 1;
-- expect: 0A000
SELECT 1, 1 UNION ALL SELECT currval('s'), (SELECT nextval('s')) LIMIT 1;
SELECT currval('s');
-- expect: 0A000
SELECT d FROM (SELECT nextval('s') AS n, lastval() AS c, (SELECT nextval('s') FROM one) AS d FROM one WHERE id = 1 LIMIT 1) q;
-- expect: 0A000
SELECT * FROM (SELECT currval('s') AS c, nextval('s') AS n, (SELECT currval('s') FROM one) AS d) q WHERE c < 0;
SELECT currval('s');
