-- A handler did not catch a called function's RAISE that had a code of Ledgerline's own failures, and could lose its detail and hint.
CREATE TABLE item AS SELECT generate_series(1, 3) AS id;
CREATE FUNCTION refuse(code text, id int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RAISE ''no %'', code USING ERRCODE = code, DETAIL = ''why'', HINT = ''how''; END';
CREATE PROCEDURE refuse_too(code text) LANGUAGE plpgsql AS 'BEGIN PERFORM count(*) FROM item; PERFORM refuse(code, 0); END';
CREATE FUNCTION caught(statement text) RETURNS text LANGUAGE plpgsql AS 'DECLARE detail text; hint text; BEGIN EXECUTE statement; RETURN ''nothing'';
  EXCEPTION WHEN OTHERS THEN GET STACKED DIAGNOSTICS detail = PG_EXCEPTION_DETAIL, hint = PG_EXCEPTION_HINT; RETURN concat_ws('' '', SQLSTATE, SQLERRM, detail, hint); END';
SELECT caught('SELECT refuse(''feature_not_supported'', 0)');
SELECT caught('CALL refuse_too(''serialization_failure'')');
SELECT caught('SELECT refuse(''internal_error'', id) FROM item');
SELECT caught('SELECT refuse(''feature_not_supported'', 0) FROM item');
SELECT caught('SELECT refuse(''program_limit_exceeded'', 0) FROM item');
SELECT caught('SELECT refuse(''U0001'', 0) FROM item');
SELECT caught('SELECT refuse(''query_canceled'', 0)');
CREATE FUNCTION read_and_refuse() RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN PERFORM count(*) FROM item; RAISE feature_not_supported; END';
SELECT caught('SELECT read_and_refuse() FROM item');
-- No row needs the call.
SELECT CASE WHEN id > 3 THEN read_and_refuse() END FROM item;
SELECT CASE WHEN id > 3 THEN refuse('internal_error', 0) END FROM item;
-- A later call catches the same error.
CREATE FUNCTION swallow() RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN read_and_refuse(); EXCEPTION WHEN OTHERS THEN RETURN 0; END';
SELECT caught('SELECT read_and_refuse(), swallow() FROM item');
