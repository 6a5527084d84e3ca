-- A function's rows were constants of its caller's plan, at 1.2 kB each. They now go to a temporary file.
CREATE TABLE gl AS SELECT i AS id, i % 5 AS acct, i::numeric(12,2) AS amt FROM generate_series(1, 2000000) i;
CREATE FUNCTION report() RETURNS SETOF gl LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN QUERY SELECT * FROM gl; END $$;
SELECT count(*) FROM report();
