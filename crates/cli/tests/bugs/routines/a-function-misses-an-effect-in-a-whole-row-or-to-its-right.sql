-- A function of constants is called before a `nextval` in a whole ROW to its left. It also misses, in the later rows, a `set_config` to its right.
-- Promise: `currval` gives PostgreSQL's value, and any other effect is seen by the rest of its statement, or they give 0A000.
-- Cause: `with_guarded_effects` in crates/sql/src/routine/earlier_effects.rs leaves a record to the plan. A call's settings are watched only if a change precedes it.
-- Control: the first query, whose ROW is cast to text.
CREATE SEQUENCE ticket;
CREATE TABLE tenant AS SELECT generate_series(1, 2) AS id;
CREATE FUNCTION last_ticket() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN currval('ticket'); END $$;
CREATE FUNCTION this_tenant() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN current_setting('billing.tenant'); END $$;
SET billing.tenant = 'old';
SELECT ROW(nextval('ticket'), 1)::text, last_ticket();
SELECT ROW(nextval('ticket'), 1), last_ticket();
SELECT this_tenant(), set_config('billing.tenant', 'new', true) FROM tenant;
