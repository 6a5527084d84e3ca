-- `setval` in a grouping that is left-joined on its key, and never read, moves its sequence. PostgreSQL drops the join, and the call with it.
-- Likely cause: such a join is dropped if it only draws values, but kept if it has any other effect.
CREATE TABLE t AS SELECT id, id % 3 AS k FROM generate_series(1, 30) id;
CREATE SEQUENCE s;
SELECT count(*) FROM t LEFT JOIN (SELECT k, max(setval('s', 77)) FROM t GROUP BY k) g USING (k);
SELECT nextval('s');
