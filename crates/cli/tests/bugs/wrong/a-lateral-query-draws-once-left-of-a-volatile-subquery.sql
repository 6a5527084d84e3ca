-- A LATERAL query of one row gives every outer row the same `nextval`, if a later output has a volatile subquery.
-- Cause: `keep_order_of_calls` in crates/sql/src/effects.rs moves the call beneath everything that uses the outer row.
CREATE TABLE t AS SELECT id FROM generate_series(1, 5) id;
CREATE SEQUENCE s;
SELECT count(DISTINCT x), count(y), count(z) FROM t, LATERAL (SELECT nextval('s') AS x, (SELECT random()) AS y, t.id AS z) d;
