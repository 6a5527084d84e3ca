-- SELECT DISTINCT without FROM may sort by a value that stands left of a call with dynamic SQL.
CREATE FUNCTION one() RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT 1'; RETURN 1; END $$;
SELECT DISTINCT to_timestamp(0)::date, one() ORDER BY 1;
SELECT DISTINCT to_timestamp(0)::date, one() ORDER BY to_timestamp(0)::date;
SELECT DISTINCT to_timestamp(0)::date + one() ORDER BY to_timestamp(0)::date + one();
SELECT DISTINCT to_timestamp(0)::date, to_timestamp(0)::date::text, one() ORDER BY to_timestamp(0)::date::text;
SELECT DISTINCT (SELECT to_timestamp(0))::date, one() ORDER BY (SELECT to_timestamp(0))::date;
SELECT DISTINCT (SELECT to_timestamp(0)::date), one() ORDER BY (SELECT to_timestamp(0)::date);
SELECT DISTINCT ON (to_timestamp(0)::date) to_timestamp(0)::date, one() ORDER BY 1, 2;
SELECT DISTINCT ON (1) to_timestamp(0)::date, one() ORDER BY to_timestamp(0)::date, 2;
