-- A CASE does not guard the frame offset of a subquery's window. A bad one fails the statement, though no row takes the branch.
-- Cause: the binder needs the offset's value.
CREATE TABLE t AS SELECT id FROM generate_series(1, 6) id;
SELECT CASE WHEN id > 100 THEN (SELECT count(*) OVER (ROWS -1 PRECEDING) FROM t) END FROM t;
