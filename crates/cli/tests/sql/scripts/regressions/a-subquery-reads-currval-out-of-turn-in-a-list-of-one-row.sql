-- A subquery's `currval` missed the `nextval` to its left: under a LIMIT, in one expression with it, or in a WITH query.
-- And a `currval` to the left of a subquery that draws was read too late.
-- Cause: the subquery is a join beneath the projection. See `keep_order_of_calls` in crates/sql/src/effects.rs.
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
-- A call that is spared stays so, and a subquery may find no row.
SELECT nextval('s') + NULL + (SELECT currval('s')), currval('s');
SELECT nextval('s') + (SELECT currval('s') FROM one WHERE id = 2);
-- PostgreSQL computes these subqueries first: for an IN, or before a sort.
WITH w AS (SELECT currval('s') AS c FROM one) SELECT nextval('s') IN (SELECT c FROM w);
SELECT nextval('s'), (SELECT currval('s') FROM one) FROM one ORDER BY id LIMIT 1;
SELECT currval('s'), (SELECT nextval('s') FROM one) FROM one ORDER BY id LIMIT 1;
-- A branch that is never read draws nothing.
SELECT 1, 1 UNION ALL SELECT currval('s'), (SELECT nextval('s')) LIMIT 1;
SELECT currval('s');
-- An output that is computed beforehand keeps its turn if nothing reads it, and a condition on it spares no call to its right.
SELECT d FROM (SELECT nextval('s') AS n, lastval() AS c, (SELECT nextval('s') FROM one) AS d FROM one WHERE id = 1 LIMIT 1) q;
SELECT * FROM (SELECT currval('s') AS c, nextval('s') AS n, (SELECT currval('s') FROM one) AS d) q WHERE c < 0;
SELECT currval('s');
-- Such a list need have no subquery.
WITH w AS (SELECT currval('s')) SELECT a FROM (SELECT nextval('s') AS a, CASE nextval('s') WHEN 1 THEN nextval('s') END FROM one ORDER BY id LIMIT 1) q;
