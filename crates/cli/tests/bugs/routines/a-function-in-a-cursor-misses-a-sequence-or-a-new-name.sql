-- A VOLATILE function in a cursor reads a sequence as a table, or looks up a name. A later fetch still gives what it found at first.
-- Promise: a fetch after a change that such a function would read gives PostgreSQL's rows, or 0A000.
-- Cause: `Watch` in crates/session/src/session/computed_ahead.rs knows only tables and system views.
-- Control: each cursor's first fetch.
CREATE TABLE item AS SELECT generate_series(1, 2) AS id;
CREATE SEQUENCE ticket;
CREATE FUNCTION last_ticket(id int) RETURNS bigint LANGUAGE sql AS 'SELECT last_value + id FROM ticket';
CREATE FUNCTION is_made(id int) RETURNS boolean LANGUAGE sql AS $$ SELECT to_regclass('made_' || id) IS NOT NULL $$;
BEGIN;
DECLARE tickets CURSOR FOR SELECT last_ticket(id) FROM item ORDER BY id;
DECLARE names CURSOR FOR SELECT is_made(id) FROM generate_series(1, 2) id;
FETCH tickets;
FETCH names;
SELECT setval('ticket', 50);
CREATE TABLE made_2 (id int);
FETCH tickets;
FETCH names;
ROLLBACK;
