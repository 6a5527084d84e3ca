-- A text that is made with `format`, or from a date, loses its COLLATE if a VOLATILE PL/pgSQL function is called after it
-- in a SELECT without FROM. It is then compared by bytes, and `upper` leaves its accented letters alone.
-- Promise: a result equals PostgreSQL's.
-- Cause: `as_earlier_effect` in crates/sql/src/routine/earlier_effects.rs puts a bare literal in the place of the value and its mark.
-- Control: the first two queries, which lack the call or the `format`, agree.
CREATE TABLE noted (message text);
CREATE FUNCTION shout(message text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO noted VALUES (message);
    RETURN upper(message);
END $$;
SELECT format('%s', 'a') COLLATE "und-x-icu" < 'B';
SELECT 'a' COLLATE "und-x-icu" < 'B', shout('é' COLLATE "und-x-icu");
SELECT format('%s', 'a') COLLATE "und-x-icu" < 'B', shout('a');
SELECT upper(format('%s', 'é') COLLATE "und-x-icu"), shout('a');
SELECT shout(format('%s', 'é') COLLATE "und-x-icu");
