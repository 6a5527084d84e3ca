-- After eight calls, a function that reads is called before one to its left that writes, if that is a SQL function of nextval.
-- Promise: docs/functions.md: "Such calls are made from left to right".
-- Cause: the inlined body asks for no call until nextval has a value. `note_pending` in crates/sql/src/routine/later_calls.rs
-- lets the later calls be made meanwhile, since the pending one only computes.
-- Control: the first SELECT, with fewer calls.
CREATE SEQUENCE ids;
CREATE TABLE entries (id int);
CREATE FUNCTION enter(x bigint) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN INSERT INTO entries VALUES (x); RETURN x; END $$;
CREATE FUNCTION wrapped(x bigint) RETURNS bigint LANGUAGE sql AS 'SELECT enter(x) + 1';
CREATE FUNCTION seen() RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
    RETURN (SELECT count(*) FROM entries);
EXCEPTION WHEN no_data_found THEN RETURN 0;
END $$;
SELECT wrapped(nextval('ids')), seen(), seen();
SELECT seen(), seen(), seen(), seen(), seen(), seen(), seen(), seen(), wrapped(nextval('ids')), seen(), seen();
