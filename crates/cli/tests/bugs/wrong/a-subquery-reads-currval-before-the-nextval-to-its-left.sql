-- A subquery with a FROM is computed before the rest of its row, so its `currval` misses the `nextval` to its left.
-- Cause: the subquery is a join beneath the projection, and crates/sql/src/sequence_uses.rs lets a query of one row pass.
CREATE TABLE one AS SELECT 1 AS id;
CREATE SEQUENCE s;
SELECT nextval('s');
SELECT nextval('s'), (SELECT currval('s') FROM one);
