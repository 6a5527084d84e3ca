-- A VALUES list drew for all its rows, though a limit read only the first. Each second statement counts the calls.
-- Cause: the executor computed the list whole, and crates/planner/src/calls_on_demand.rs gave it no demand.
CREATE TABLE t AS SELECT id FROM generate_series(1, 12) id;
CREATE SEQUENCE s;
CREATE VIEW v (n, i) AS VALUES (nextval('s'), 1), (nextval('s'), 2), (nextval('s'), 3), (nextval('s'), 4);
VALUES (nextval('s')), (nextval('s')) LIMIT 1;
SELECT nextval('s'), setval('s', 1, false);
SELECT i FROM v LIMIT 1 OFFSET 1;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM v WHERE i > 1 LIMIT 1;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM v WHERE n > 2 LIMIT 1;
SELECT nextval('s'), setval('s', 1, false);
SELECT n, nextval('s') FROM v LIMIT 2;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM v LIMIT (SELECT 2);
SELECT nextval('s'), setval('s', 1, false);
WITH w AS (TABLE v) SELECT (SELECT n FROM w LIMIT 1), i FROM w LIMIT 2;
SELECT nextval('s'), setval('s', 1, false);
SELECT id, n FROM t, (TABLE v LIMIT 1) first WHERE id < 3;
SELECT nextval('s'), setval('s', 1, false);
-- These read every row.
SELECT * FROM v ORDER BY i DESC LIMIT 1;
SELECT nextval('s'), setval('s', 1, false);
SELECT n, count(*) OVER () FROM v LIMIT 1;
SELECT nextval('s'), setval('s', 1, false);
-- PostgreSQL divides constants while it plans, even in a row that the limit spares or a column that nothing reads.
VALUES (nextval('s')), (1 / 0) LIMIT 1;
SELECT n FROM (VALUES (nextval('s'), 1), (nextval('s'), 1 / 0)) l (n, i) WHERE n > 0 LIMIT 1;
SELECT n FROM (VALUES (nextval('s'), 1), (nextval('s'), CASE WHEN false THEN 1 / 0 END)) l (n, i) LIMIT 1;
SELECT nextval('s'), setval('s', 1, false);
-- It never plans a subquery that a NULL spares.
SELECT NULL::int + (SELECT CASE WHEN n < 0 THEN 1 / 0 END FROM (VALUES (nextval('s')), (nextval('s'))) l (n) LIMIT 1);
