-- A WITH query that moves a sequence is run although no row reaches the subqueries that read it. PostgreSQL runs it when it is first read.
-- Cause: `move_into_reader` in crates/planner/src/decorrelate/volatile.rs puts it behind a gate only if one uncorrelated subquery reads it.
CREATE TABLE t AS SELECT id FROM generate_series(1, 3) id;
CREATE SEQUENCE s;
WITH batch AS (SELECT nextval('s') AS n) SELECT (SELECT n FROM batch), (SELECT n + 1 FROM batch) FROM t WHERE id < 0;
SELECT nextval('s');
