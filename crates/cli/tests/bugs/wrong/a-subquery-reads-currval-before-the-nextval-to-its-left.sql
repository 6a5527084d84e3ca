-- A subquery is computed before the rest of its row, so its `currval` misses the `nextval` to its left.
-- Cause: the subquery is a join beneath the projection, and `keep_order_of_calls` in crates/sql/src/effects.rs does not put these calls beneath it.
CREATE TABLE one AS SELECT 1 AS id;
CREATE SEQUENCE s;
SELECT nextval('s');
SELECT nextval('s'), (SELECT currval('s') FROM one) FROM one LIMIT 1;
SELECT CASE WHEN (SELECT id FROM one) = 1 THEN nextval('s') + (SELECT currval('s')) END;
WITH w AS (SELECT currval('s') AS c FROM one) SELECT nextval('s'), (SELECT c FROM w);
SELECT (nextval('s') || '-' || (SELECT currval('s') FROM one))::varchar, currval('s');
SELECT nextval('s') = (SELECT currval('s') FROM one);
SELECT (SELECT currval('s') FROM one), nextval('s');
SELECT currval('s'), (SELECT nextval('s') FROM one);
SELECT currval('s'), nextval('s'), (SELECT currval('s')), nextval('s'), currval('s');
