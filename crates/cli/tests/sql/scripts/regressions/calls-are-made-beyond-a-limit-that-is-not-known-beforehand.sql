-- A subquery in FROM draws for all its rows if the outer LIMIT is a subquery, or if the outer WHERE tests the drawn value.
-- PostgreSQL stops when the limit has its rows, so the sequence moves less.
-- Cause: crates/planner/src/calls_on_demand.rs must know which rows are read before any call is made.
CREATE TABLE t AS SELECT id FROM generate_series(1, 12) id;
CREATE SEQUENCE first;
CREATE SEQUENCE second;
SELECT * FROM (SELECT id, nextval('first') FROM t ORDER BY id) q LIMIT (SELECT 2);
SELECT * FROM (SELECT id, nextval('second') AS n FROM t ORDER BY id) q WHERE n > 3 LIMIT 2;
SELECT nextval('first'), nextval('second');
