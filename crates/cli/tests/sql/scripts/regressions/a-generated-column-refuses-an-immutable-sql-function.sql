-- A generated column that calls a SQL function declared IMMUTABLE gives 42P17, "generation expression is not immutable",
-- if the function's body has `concat_ws`, `to_char`, `array_to_string` or the like. Such a wrapper is the usual way to use
-- these in a generated column in PostgreSQL, so CREATE TABLE fails in a dump that has one, and the table is lost from the move.
-- The same body in PL/pgSQL is accepted. The error is not 0A000, and docs/types.md does not list it.

-- The control.
CREATE FUNCTION joined(a text, b text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$BEGIN RETURN concat_ws(' ', a, b); END$$;
CREATE TABLE driver (given text, family text, name text GENERATED ALWAYS AS (joined(given, family)) STORED);
INSERT INTO driver VALUES ('Ann', 'Lee'), (NULL, 'Roy');
SELECT * FROM driver;

CREATE FUNCTION full_name(a text, b text) RETURNS text LANGUAGE sql IMMUTABLE AS $$SELECT concat_ws(' ', a, b)$$;
CREATE TABLE person (given text, family text, name text GENERATED ALWAYS AS (full_name(given, family)) STORED);
INSERT INTO person VALUES ('Ann', 'Lee'), (NULL, 'Roy');
SELECT * FROM person;

CREATE FUNCTION period(day date) RETURNS text LANGUAGE sql IMMUTABLE AS $$SELECT to_char(day, 'YYYY-MM')$$;
CREATE TABLE invoice (day date, period text GENERATED ALWAYS AS (period(day)) STORED);
INSERT INTO invoice VALUES ('2027-01-05');
SELECT * FROM invoice;
