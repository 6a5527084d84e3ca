-- An outer WHERE was tested before a `nextval` that stands beside a window, so the rows that it dropped drew no value.
-- Cause: crates/planner/src/rewrite/pushdown.rs and conditions_before_calls.rs sank it through the select list, down to the window.
CREATE TABLE t AS SELECT id FROM generate_series(1, 300) id;
CREATE SEQUENCE s;
CREATE VIEW numbered AS SELECT id, nextval('s') AS n, rank() OVER (ORDER BY id) AS r FROM t;
SELECT * FROM numbered WHERE id = 10;
SELECT currval('s');
SELECT setval('s', 1, false);
SELECT * FROM numbered WHERE id = (SELECT 10);
SELECT currval('s');
-- A bound on the rank does come first, and so does any condition if the window is in FROM.
CREATE VIEW sorted AS SELECT id, nextval('s') AS n, rank() OVER (PARTITION BY id % 3 ORDER BY id) AS r FROM t ORDER BY id DESC;
SELECT * FROM sorted WHERE r <= 2;
SELECT * FROM (SELECT id, r, nextval('s') FROM (SELECT id, rank() OVER (ORDER BY id) AS r FROM t) w) q WHERE id = 10;
SELECT currval('s');
