-- `setval` in a grouping that is left-joined on its key, and never read, moved its sequence. It is refused, and has no effect.
CREATE TABLE t AS SELECT id, id % 3 AS k FROM generate_series(1, 30) id;
CREATE SEQUENCE s;
-- expect: 0A000
SELECT count(*) FROM t LEFT JOIN (SELECT k, max(setval('s', 77)) FROM t GROUP BY k) g USING (k);
SELECT nextval('s');
