-- A bound on a rank does not renumber the rows beside the window.
-- A `nextval` that follows a statement counts its calls. Where there is only a `setval`, the statement may leave a gap.
CREATE TABLE t AS SELECT id, id % 3 AS k FROM generate_series(1, 60) id;
CREATE SEQUENCE s;
CREATE VIEW parted AS SELECT id, nextval('s') AS n, rank() OVER (PARTITION BY k ORDER BY id) AS r FROM t;
SELECT * FROM (SELECT id, k, nextval('s') AS n, row_number() OVER (ORDER BY id) AS r FROM t) q WHERE r < 4;
SELECT setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n, dense_rank() OVER (ORDER BY id) AS r FROM t) q WHERE r = 2;
SELECT setval('s', 1, false);
SELECT count(*) FROM (SELECT * FROM (SELECT id, k, nextval('s') AS n, rank() OVER (PARTITION BY k ORDER BY id / 10) AS r FROM t) q WHERE r = 1) ties;
SELECT setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n, rank() OVER (PARTITION BY k ORDER BY id) AS r, count(*) OVER (PARTITION BY k) FROM t) q WHERE r = 1;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n, rank() OVER (PARTITION BY k ORDER BY id) AS r, ntile(2) OVER (PARTITION BY k ORDER BY id) FROM t) q WHERE r = 1;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n, count(*) OVER (PARTITION BY id / 7) AS r FROM t) q WHERE r < 7 AND id < 0;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n, count(*) OVER (ORDER BY id) AS r FROM t) q WHERE r > 58;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM parted WHERE r::int <= 2;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM parted WHERE r < 2.5;
SELECT nextval('s'), setval('s', 1, false);
