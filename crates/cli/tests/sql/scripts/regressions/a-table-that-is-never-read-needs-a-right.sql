-- A statement needed SELECT on a table that it names only in an unused WITH query, or in CREATE TABLE AS ... WITH NO DATA (42501).
-- A materialized view had likewise to be populated (55000). PostgreSQL checks only what it is about to run.
-- Cause: the binder noted a denial when it looked the name up, and kept it whatever became of that part of the plan.
CREATE TABLE wage (amount int);
CREATE MATERIALIZED VIEW total AS SELECT sum(amount) FROM wage WITH NO DATA;
WITH unused AS (TABLE total) SELECT 1;
CREATE ROLE clerk;
SET ROLE clerk;
WITH unused AS (TABLE wage) SELECT 1;
CREATE TEMPORARY TABLE shape AS TABLE wage WITH NO DATA;
WITH used AS (TABLE wage) TABLE used;
WITH unused AS (TABLE wage), nor_this AS (TABLE unused) SELECT 1;

-- Whatever can be read still needs the right.
WITH used AS (TABLE wage), through AS (TABLE used) SELECT 1 FROM through;
WITH used AS (TABLE wage), unused AS (TABLE used) SELECT EXISTS (TABLE used);
WITH unused AS (TABLE wage) TABLE wage;
SELECT (TABLE wage), (WITH unused AS (TABLE wage) SELECT 1);
WITH RECURSIVE used AS (TABLE wage UNION TABLE used) TABLE used;
WITH used AS (TABLE wage) INSERT INTO shape TABLE used;
WITH used AS (TABLE wage), written AS (INSERT INTO shape TABLE used) SELECT 1;
WITH written AS (DELETE FROM wage RETURNING amount) SELECT 1;
WITH kept AS MATERIALIZED (TABLE wage), unused AS (TABLE kept) SELECT 1;
CREATE TEMPORARY TABLE filled AS TABLE wage;
CREATE TEMPORARY TABLE filled AS WITH used AS (TABLE wage) TABLE used;
