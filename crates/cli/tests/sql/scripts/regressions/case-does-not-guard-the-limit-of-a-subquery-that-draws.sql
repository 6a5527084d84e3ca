-- A CASE does not guard a subquery in the LIMIT of a subquery that draws from a sequence. It fails with 21000, though no row takes the branch.
-- Likely cause: a subquery with a call is guarded only at the call, and the limit's count is computed apart from that.
CREATE TABLE t AS SELECT id FROM generate_series(1, 6) id;
CREATE SEQUENCE s;
SELECT CASE WHEN id > 100 THEN (SELECT n FROM (SELECT nextval('s') AS n FROM t ORDER BY id) d LIMIT (SELECT id FROM t)) ELSE 0 END FROM t ORDER BY id;
