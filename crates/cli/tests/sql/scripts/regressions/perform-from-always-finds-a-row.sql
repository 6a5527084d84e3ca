-- `PERFORM FROM t WHERE ...` sets FOUND though there is no such row, if its function is called for the rows of a query. So this DELETE removes every invoice, and not just the one that is paid.
-- Promise: routines act as in PostgreSQL, and rows are the same whichever rules are disabled.
-- Cause: `query` in crates/sql/src/routine/compiled.rs takes a query for one row of plain expressions if each of its outputs is one. That is vacuously true of a query without outputs.
-- Control: `PERFORM 1 FROM` is right, and so is a call with a constant.
CREATE TABLE invoice AS SELECT generate_series(1, 3) AS id;
CREATE TABLE payment AS SELECT 1 AS invoice_id;
CREATE FUNCTION is_paid(i int) RETURNS boolean LANGUAGE plpgsql STABLE AS $$ BEGIN PERFORM FROM payment WHERE invoice_id = i; RETURN FOUND; END $$;
CREATE FUNCTION is_paid_too(i int) RETURNS boolean LANGUAGE plpgsql STABLE AS $$ BEGIN PERFORM 1 FROM payment WHERE invoice_id = i; RETURN FOUND; END $$;
SELECT is_paid(2);
SELECT id, is_paid_too(id) FROM invoice;
SELECT id, is_paid(id) FROM invoice;
DELETE FROM invoice WHERE is_paid(id);
SELECT id FROM invoice;
