-- A WITH query that moves a sequence is run to its end, though a LIMIT reads only its first rows or only an unread WITH query names it.
-- PostgreSQL computes its rows as they are read, so the sequence moves less.
-- Cause: a WITH query is computed whole, and `gate_effects_of_ctes` in crates/planner/src/decorrelate/volatile.rs looks only at its own readers.
CREATE TABLE t AS SELECT id FROM generate_series(1, 12) id;
CREATE SEQUENCE s;
WITH w AS (SELECT id, nextval('s') FROM t ORDER BY id) SELECT * FROM w LIMIT 2;
SELECT nextval('s');
WITH a AS (SELECT nextval('s') n), b AS (SELECT nextval('s') + (SELECT n FROM a) + (SELECT n FROM a) n)
SELECT (SELECT n FROM b), (SELECT n FROM b) FROM t WHERE id < 0;
SELECT nextval('s');
