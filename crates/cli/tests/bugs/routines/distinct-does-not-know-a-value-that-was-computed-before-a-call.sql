-- SELECT DISTINCT without FROM fails with 42P10 if it sorts by a value that stands left of a call with dynamic SQL.
--
-- Promise: results are PostgreSQL's.
-- Cause: `by_settings_of` puts a literal in the output's place, and the sort key then differs from it.
-- Control: the query that sorts by the output's number.
CREATE FUNCTION one() RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT 1'; RETURN 1; END $$;
SELECT DISTINCT to_timestamp(0)::date, one() ORDER BY 1;
SELECT DISTINCT to_timestamp(0)::date, one() ORDER BY to_timestamp(0)::date;
