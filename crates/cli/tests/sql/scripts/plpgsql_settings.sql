-- The `plpgsql.` settings change what a block does.
CREATE TABLE t AS SELECT generate_series(1, 2) AS a;

SET plpgsql.extra_errors = too_many_rows;
DO $$ DECLARE x int; BEGIN SELECT a INTO x FROM t; END $$;
DO $$ DECLARE x int; BEGIN SELECT 1, 2 INTO x; EXECUTE 'SELECT a FROM t' INTO x; END $$;
SET plpgsql.extra_errors = 'all';
DO $$ DECLARE x int; BEGIN SELECT 1, 2 INTO x; END $$;
DO $$ DECLARE x record; y t%ROWTYPE; BEGIN SELECT 1, 2 INTO x; SELECT 1 INTO y; END $$;
RESET plpgsql.extra_errors;

SET plpgsql.check_asserts = off;
DO $$ BEGIN ASSERT false; END $$;
RESET plpgsql.check_asserts;
DO $$ BEGIN ASSERT false; END $$;

SET plpgsql.variable_conflict = use_column;
DO $$ DECLARE a int := 0; BEGIN PERFORM 1 / a FROM t; END $$;
DO $$
#variable_conflict error
DECLARE a int := 0; BEGIN PERFORM 1 / a FROM t; END $$;
RESET plpgsql.variable_conflict;
