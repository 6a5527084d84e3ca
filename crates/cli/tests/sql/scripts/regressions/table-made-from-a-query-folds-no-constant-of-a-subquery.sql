-- A new column lacked the modifier of a CASE's only live branch, if a subquery's constant decided that, or in a materialized view.
-- Cause: crates/sql/src/modifiers.rs folded one expression at a time, and only for CREATE TABLE AS.
CREATE TABLE fare (n numeric(10, 2));
CREATE TABLE made AS SELECT CASE WHEN y = 1 THEN n ELSE 0 END AS n FROM (SELECT 1 AS y, n FROM fare) q;
CREATE MATERIALIZED VIEW kept AS SELECT CASE WHEN true THEN n ELSE 0 END AS n, coalesce(NULL, n) AS m FROM fare;
SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'made'::regclass AND attnum > 0;
SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'kept'::regclass AND attnum > 0;
