-- A subquery is computed before the rest of its expression, so its `currval` misses the `nextval` to its left, or its `nextval` comes too soon.
-- Cause: the subquery is a join beneath the projection, and crates/sql/src/effects.rs makes the calls to its left beforehand only in the statement's own list.
CREATE TABLE one AS SELECT 1 AS id;
CREATE SEQUENCE s;
SELECT nextval('s');
SELECT * FROM (SELECT nextval('s') + (SELECT currval('s') + id FROM one)) q;
SELECT * FROM (SELECT currval('s') + (SELECT nextval('s') FROM one)) q;
-- The reverse: PostgreSQL computes the subquery of an IN first. Here it waits if another subquery reads the sequence too.
SELECT nextval('s') IN (SELECT currval('s') FROM one), (SELECT currval('s'));
-- So does the subquery of an IN that draws, if a subquery reads the value that it looks for.
SELECT (SELECT lastval() FROM one) IN (SELECT nextval('s'));
