-- A `nextval` beside a window drew nothing for the rows that a bound on a rank or a count dropped. Each second statement counts the calls.
-- Cause: the bound was tested first, where PostgreSQL also computes some rows past it. See crates/planner/src/calls_beside_windows.rs.
CREATE TABLE t AS SELECT id, id % 3 AS k FROM generate_series(1, 60) id;
CREATE SEQUENCE s;
CREATE VIEW parted AS SELECT id, nextval('s') AS n, rank() OVER (PARTITION BY k ORDER BY id) AS r FROM t;
SELECT * FROM parted WHERE r = 1 ORDER BY id;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM parted WHERE r <= (SELECT 2) AND id > 2;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM parted WHERE r < 3 AND id > 4 OR r < 3 AND id = 1;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n, row_number() OVER (PARTITION BY k ORDER BY id) AS r FROM t) q WHERE 2 >= r;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n, row_number() OVER (ORDER BY id) AS r FROM t) q WHERE r < 4;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n, dense_rank() OVER (ORDER BY id) AS r FROM t) q WHERE r = 2;
SELECT nextval('s'), setval('s', 1, false);
SELECT count(*) FROM (SELECT * FROM (SELECT id, k, nextval('s') AS n, rank() OVER (PARTITION BY k ORDER BY id / 10) AS r FROM t) q WHERE r = 1) ties;
SELECT nextval('s'), setval('s', 1, false);
-- An ORDER BY sorts again, and so spares those rows, unless the window has sorted that way.
SELECT * FROM (SELECT id, k, nextval('s') AS n, rank() OVER (PARTITION BY k ORDER BY id) AS r FROM t ORDER BY k, id) q WHERE r = 1;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n, rank() OVER (PARTITION BY k ORDER BY id) AS r FROM t ORDER BY id DESC) q WHERE r = 1;
SELECT nextval('s'), setval('s', 1, false);
-- All rows draw if another window follows and is read, if a whole partition is read ahead, or if a row may pass after one has failed.
SELECT * FROM (SELECT id, k, nextval('s') AS n, rank() OVER (PARTITION BY k ORDER BY id) AS r, count(*) OVER (PARTITION BY k) FROM t) q WHERE r = 1;
SELECT nextval('s'), setval('s', 1, false);
SELECT id, n FROM (SELECT id, k, nextval('s') AS n, rank() OVER (PARTITION BY k ORDER BY id) AS r, count(*) OVER (PARTITION BY k) FROM t) q WHERE r = 1;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n, rank() OVER (PARTITION BY k ORDER BY id) AS r, ntile(2) OVER (PARTITION BY k ORDER BY id) FROM t) q WHERE r = 1;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n, count(*) OVER (PARTITION BY id / 7) AS r FROM t) q WHERE r < 7 AND id < 0;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n, count(*) OVER (ORDER BY id) AS r FROM t) q WHERE r > 58;
SELECT nextval('s'), setval('s', 1, false);
-- So do they if the rank is cast, even by its comparison with a fraction.
SELECT * FROM parted WHERE r::int <= 2;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM parted WHERE r < 2.5;
SELECT nextval('s'), setval('s', 1, false);
