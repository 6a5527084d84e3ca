-- A new column lacks the modifier of a CASE's only live branch, in a materialized view over a view, or if a call in FROM decides it.
-- Cause: crates/sql/src/define/materialized.rs folds nothing that could be replaced, and a call in FROM is not taken for a constant.
CREATE TABLE fare (n numeric(10, 2));
CREATE VIEW settings AS SELECT 1 AS y;
CREATE MATERIALIZED VIEW kept AS SELECT CASE WHEN y = 1 THEN n ELSE 0 END AS n FROM fare, settings;
CREATE TABLE made AS SELECT CASE WHEN y = 1 THEN n ELSE 0 END AS n FROM fare, abs(1) y;
SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'kept'::regclass AND attnum > 0;
SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'made'::regclass AND attnum > 0;
