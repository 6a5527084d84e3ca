-- A VOLATILE function in a cursor catches the error of a missing table. A fetch after that table is made still gives the handler's value.
-- Promise: a fetch after a change that such a function would read gives PostgreSQL's rows, or 0A000.
-- Cause: `Watch` in crates/session/src/session/computed_ahead.rs is not told of a name that was not found.
-- Control: the first fetch.
CREATE TABLE item AS SELECT generate_series(1, 2) AS id;
CREATE FUNCTION if_made(id int) RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN RETURN id + (SELECT count(*) FROM made); EXCEPTION WHEN undefined_table THEN RETURN -1; END $$;
BEGIN;
DECLARE counts CURSOR FOR SELECT if_made(id) FROM item ORDER BY id;
FETCH counts;
CREATE TABLE made (n int);
FETCH counts;
ROLLBACK;
