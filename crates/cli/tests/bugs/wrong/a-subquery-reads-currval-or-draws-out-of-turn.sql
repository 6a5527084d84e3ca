-- A subquery was computed before the calls to its left. These read `currval` first, so they cannot be run twice, as a script's queries are.
-- Cause: `keep_order_of_calls` in crates/sql/src/effects.rs left `currval` above the subquery's join.
CREATE TABLE t AS SELECT 1 AS id;
CREATE SEQUENCE s;
SELECT nextval('s');
SELECT (SELECT currval('s') FROM t WHERE id = 1), nextval('s');
SELECT currval('s'), (SELECT nextval('s') FROM t WHERE id = 1);
SELECT currval('s'), nextval('s'), (SELECT currval('s')), nextval('s'), currval('s');
