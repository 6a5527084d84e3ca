-- A subquery is computed before the expression around it. Where `currval` could show that, the statement is refused.
CREATE TABLE one AS SELECT 1 AS id;
CREATE SEQUENCE s;
SELECT nextval('s');
-- expect: 0A000
SELECT nextval('s') + (SELECT currval('s') + id FROM one);
-- expect: 0A000
SELECT currval('s') + (SELECT nextval('s') FROM one);
-- expect: 0A000
SELECT currval('s'), concat(nextval('s'), ' ', (SELECT currval('s')), ' ', nextval('s'), ' ', (SELECT currval('s'))) FROM one LIMIT 1;
-- expect: 0A000
SELECT currval('s'), (SELECT setval('s', 40));
-- expect: 0A000
SELECT setval('s', 60) * 100 + (SELECT currval('s') + id FROM one);
-- expect: 0A000
SELECT CASE WHEN (SELECT id FROM one) = 1 THEN nextval('s') * 100 + (SELECT currval('s') + id FROM one) END;
-- expect: 0A000
SELECT CASE WHEN (SELECT id FROM one) = 2 THEN nextval('s') * 100 + (SELECT currval('s') + id FROM one) END;
-- expect: 0A000
SELECT nextval('s') + nullif(1, 1) + (SELECT currval('s') + id FROM one);
-- expect: 0A000
VALUES (1), (nextval('s') + (SELECT currval('s') + id FROM one) + (SELECT 1)) LIMIT 0;
SELECT currval('s');
SELECT nextval('s') + x + (SELECT nextval('s')) FROM (VALUES (NULL::int)) v (x);
SELECT currval('s');
CREATE TABLE empty (id int);
-- expect: 0A000
WITH w AS (SELECT setval('s', currval('s') + 7) * 100 + (SELECT setval('s', 50) FROM one) AS n) INSERT INTO one SELECT n FROM w, empty LIMIT 1;
SELECT currval('s');
