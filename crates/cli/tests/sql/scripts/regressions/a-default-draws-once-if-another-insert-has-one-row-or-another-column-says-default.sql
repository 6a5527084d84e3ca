-- A default draws a random row, yet all rows get one value: if their INSERT is in the WITH of an INSERT of one row, or if they leave that column out
-- and over 100 of them say DEFAULT for a plain serial column, as an ORM's do.
-- Promise: a volatile call gives one fresh value for each row.
-- Cause: `calls_defaults_first` in crates/sql/src/routine/calling_row.rs judges by the outermost INSERT, and counts every column's DEFAULT.
-- Control: the first batch, which is in the WITH of a SELECT.
CREATE TABLE agent AS SELECT generate_series(1, 50) AS id;
CREATE FUNCTION pick() RETURNS int LANGUAGE sql AS $$SELECT id FROM agent ORDER BY id OFFSET floor(random() * 50) LIMIT 1$$;
CREATE TABLE ticket (id serial, batch int, agent int DEFAULT pick());
CREATE TABLE run (tickets bigint);
WITH made AS (INSERT INTO ticket (batch) SELECT 1 FROM agent RETURNING id) SELECT count(*) FROM made;
WITH made AS (INSERT INTO ticket (batch) SELECT 2 FROM agent RETURNING id) INSERT INTO run VALUES ((SELECT count(*) FROM made));
DO $$BEGIN EXECUTE 'INSERT INTO ticket (id, batch) VALUES (DEFAULT, 3)' || repeat(', (DEFAULT, 3)', 100); END$$;
SELECT batch, count(DISTINCT agent) > 1 FROM ticket GROUP BY batch;
