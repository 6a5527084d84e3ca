-- A new column lacks the modifier of a CASE's only live branch, if a constant of a WITH query or a view decides that.
-- Cause: crates/sql/src/modifiers.rs follows only the constants of a subquery in FROM, and folds no materialized view over a view.
CREATE TABLE fare (n numeric(10, 2));
CREATE VIEW tariff AS SELECT 1 AS y, n FROM fare;
CREATE TABLE made AS WITH q AS (SELECT 1 AS y) SELECT CASE WHEN y = 1 THEN n ELSE 0 END AS n FROM fare, q;
CREATE TABLE viewed AS SELECT CASE WHEN y = 1 THEN n ELSE 0 END AS n FROM tariff;
CREATE MATERIALIZED VIEW kept AS SELECT CASE WHEN true THEN n ELSE 0 END AS n FROM tariff;
SELECT attrelid::regclass::text, format_type(atttypid, atttypmod) FROM pg_attribute
    WHERE attrelid IN ('made'::regclass, 'viewed'::regclass, 'kept'::regclass) AND attnum > 0;
