-- A query with a window drew for all its rows, though a limit read only the first, in the window's own order. Each second statement counts the calls.
-- Cause: crates/planner/src/calls_on_demand.rs did not know that PostgreSQL does not sort those rows again.
CREATE TABLE t AS SELECT id, id % 3 AS k FROM generate_series(1, 30) id;
CREATE SEQUENCE s;
CREATE VIEW ranked AS SELECT id, nextval('s') AS n, rank() OVER (ORDER BY id) AS r FROM t;
CREATE VIEW parted AS SELECT id, k, nextval('s') AS n, rank() OVER (PARTITION BY k ORDER BY id DESC) AS r FROM t;
SELECT * FROM ranked WHERE r < 2.5 ORDER BY id LIMIT 2;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM parted WHERE r < 2.5 ORDER BY k, id DESC LIMIT 3;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM ranked ORDER BY id LIMIT 2;
SELECT nextval('s'), setval('s', 1, false);
-- Another order needs all the rows.
SELECT * FROM ranked WHERE r < 2.5 ORDER BY id DESC LIMIT 1;
SELECT nextval('s'), setval('s', 1, false);
-- So does the same order, if the window is in a query of its own beneath the calls.
SELECT * FROM (SELECT *, nextval('s') FROM (SELECT id, rank() OVER (ORDER BY id) FROM t) r) q ORDER BY id LIMIT 2;
SELECT nextval('s'), setval('s', 1, false);
