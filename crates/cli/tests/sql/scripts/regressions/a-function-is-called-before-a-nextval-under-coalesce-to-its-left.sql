-- An invoice gets its number from `coalesce(given, nextval(...))`, and its reference from a PL/pgSQL function that reads
-- `currval`. It is stored with the previous invoice's reference, without an error. A `setval` or `set_config` under CASE
-- or COALESCE is missed in the same way, and a later `set_config` is then overwritten by it.
-- Promise: `currval` gives PostgreSQL's value or 0A000, and any other effect is seen by the rest of its statement, or refused.
-- Cause: `in_order_of_calls` in crates/sql/src/routine/earlier_effects.rs makes an effect beforehand only if once.rs knows
-- that it is made exactly once. Any other stays in the plan, which runs after the function's call.
-- Control: the first INSERT, whose `nextval` stands alone, agrees.
CREATE SEQUENCE invoice_number;
CREATE TABLE invoice (number bigint, reference text);
CREATE FUNCTION last_reference() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN 'INV-' || currval('invoice_number'); END $$;
CREATE FUNCTION given_or_next(given bigint) RETURNS bigint LANGUAGE sql AS $$ SELECT coalesce(given, nextval('invoice_number')) $$;
INSERT INTO invoice VALUES (nextval('invoice_number'), last_reference()) RETURNING *;
PREPARE add_invoice (bigint) AS INSERT INTO invoice VALUES (coalesce($1, nextval('invoice_number')), last_reference()) RETURNING *;
EXECUTE add_invoice (NULL);
INSERT INTO invoice VALUES (CASE WHEN now() > '2020-01-01' THEN nextval('invoice_number') END, last_reference()) RETURNING *;
INSERT INTO invoice VALUES (given_or_next(NULL), last_reference()) RETURNING *;
SELECT (string_to_array('a,' || nextval('invoice_number'), ','))[2], last_reference();

CREATE FUNCTION next_number() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN nextval('invoice_number'); END $$;
SELECT CASE WHEN now() > '2020-01-01' THEN setval('invoice_number', 100) END, next_number();

CREATE FUNCTION tenant() RETURNS text LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN current_setting('billing.tenant'); END $$;
SET billing.tenant = 'old';
SELECT CASE WHEN now() > '2020-01-01' THEN set_config('billing.tenant', 'new', false) END, tenant();
SELECT coalesce(nullif('', ''), set_config('billing.tenant', 'first', false)), set_config('billing.tenant', 'second', false), tenant();
SHOW billing.tenant;
