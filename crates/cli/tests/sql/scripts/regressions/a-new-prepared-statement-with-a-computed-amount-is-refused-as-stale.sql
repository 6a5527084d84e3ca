-- A statement that was just prepared fails with "cached plan must not change result type", though no definition has changed. Preparing it again
-- does not help, so no driver of the extended protocol can run it.
-- Promise: a result equals PostgreSQL's, and drivers work.
-- Cause: `fits` (session/portals.rs) requires the scale that was inferred for a computed numeric. That scale came from the NULL that stands for a
-- call's result while describing, or from a cast of an integer parameter, which `coerce` drops when the value is NULL.
-- Control: the same query unprepared, and the parameter with a value.
CREATE TABLE charge (id int, amount numeric(10,2));
INSERT INTO charge VALUES (1, 1.25);
CREATE FUNCTION fee(kg int) RETURNS numeric LANGUAGE plpgsql AS 'BEGIN RETURN kg * 0.125; END';

SELECT coalesce(fee(3), 0.00);
PREPARE fee_or_nothing AS SELECT coalesce(fee($1), 0.00);
EXECUTE fee_or_nothing (3);
PREPARE at_least_the_fee AS SELECT greatest(amount, fee(30)) FROM charge;
EXECUTE at_least_the_fee;

PREPARE multiplied (int) AS SELECT amount * $1::numeric FROM charge;
EXECUTE multiplied (2);
EXECUTE multiplied (NULL);
