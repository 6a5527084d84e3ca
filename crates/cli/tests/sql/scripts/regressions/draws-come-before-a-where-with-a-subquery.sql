-- A query in FROM draws for all its rows, if the WHERE above it has a scalar subquery. PostgreSQL filters first, so its rows get other values.
-- Likely cause: the subquery is a join by then, and its filter does not sink beneath the calls.
CREATE TABLE t AS SELECT id FROM generate_series(1, 6) id;
CREATE SEQUENCE s;
SELECT * FROM (SELECT id, nextval('s') FROM t ORDER BY id) q WHERE id = (SELECT max(id) FROM t);
SELECT nextval('s');
