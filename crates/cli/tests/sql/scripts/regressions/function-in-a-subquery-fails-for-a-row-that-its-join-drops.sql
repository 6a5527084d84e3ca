-- Inside a subquery, a filter on a VOLATILE function's result sinks beneath the join, so the function fails for a row that the join drops.
-- Cause: `may_draw` in crates/sql/src/routine/interpreted.rs takes a function that only computes for one that is not volatile.
CREATE TABLE a AS SELECT id FROM generate_series(0, 9) id;
CREATE TABLE b AS SELECT id FROM generate_series(1, 5) id;
CREATE FUNCTION tenth(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 10 / n; END';
SELECT (SELECT count(*) FROM (SELECT tenth(a.id) AS part FROM a JOIN b ON a.id + 0 = b.id) q WHERE part > 2);
