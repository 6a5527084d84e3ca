-- Two ON CONFLICT DO NOTHING of one statement propose the same row, and neither reads the other. PostgreSQL stores it once, in either order.
-- Ledgerline fails with 23505.
-- Cause: crates/sql/src/earlier_writes.rs knows the keys only of those writes inside WITH that have a RETURNING list.
CREATE TABLE t (id int PRIMARY KEY);
WITH a AS (INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING), b AS (INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING) SELECT 1;
SELECT * FROM t;
