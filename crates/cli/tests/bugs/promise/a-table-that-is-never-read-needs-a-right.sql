-- A statement needs SELECT on a table that it names only in an unused WITH query, or in CREATE TABLE AS ... WITH NO DATA (42501).
-- A materialized view must likewise be populated (55000). PostgreSQL checks only what it is about to run.
-- Cause: the binder notes a denial when it looks the name up, and keeps it whatever becomes of that part of the plan.
CREATE TABLE wage (amount int);
CREATE MATERIALIZED VIEW total AS SELECT sum(amount) FROM wage WITH NO DATA;
WITH unused AS (TABLE total) SELECT 1;
CREATE ROLE clerk;
SET ROLE clerk;
WITH unused AS (TABLE wage) SELECT 1;
CREATE TEMPORARY TABLE shape AS TABLE wage WITH NO DATA;
WITH used AS (TABLE wage) TABLE used;
