-- Two outputs are both keys of ORDER BY or GROUP BY. The first changes a setting, and the second, a function, still gives the old value.
--
-- Promise: docs/compatibility.md: such a change holds if "both are in one select list", and is otherwise refused.
-- Cause: `select_list` in crates/sql/src/query/select.rs hides all earlier changes from a key, even those that other keys make.
-- Control: the first query, which sorts by a column.
CREATE TABLE one AS SELECT 1 AS id;
CREATE FUNCTION tenant() RETURNS int LANGUAGE plpgsql STABLE AS $$BEGIN RETURN current_setting('app.tenant')::int; END$$;
SET app.tenant = 1;
SELECT set_config('app.tenant', '2', true), tenant() FROM one ORDER BY id;
SELECT set_config('app.tenant', '2', true), tenant() FROM one ORDER BY 1, 2;
SELECT set_config('app.tenant', '2', true), tenant() FROM one GROUP BY 1, 2;
