-- Valid ways to write a routine or a table that few people use.
CREATE FUNCTION next_of(int, OUT int) LANGUAGE plpgsql AS $$ BEGIN $1 = $1 * 10; $2 := $1 + 1; END $$;
SELECT next_of(n) FROM generate_series(1, 2) n ORDER BY 1;
CREATE PROCEDURE p(OUT a int, b int, c int) LANGUAGE sql AS 'SELECT b - c';
CREATE PROCEDURE p(a int, b int, c int) LANGUAGE sql AS 'SELECT a + b - c';
DROP PROCEDURE p(int, int, int);
DROP PROCEDURE p(OUT int, int, int);
SELECT pronargs FROM pg_proc WHERE proname = 'p' AND pronamespace = current_schema::regnamespace;
CREATE TABLE tuned (a int) WITH (autovacuum_vacuum_scale_factor = 0.1, parallel_workers = 2);
DO $$ DECLARE c refcursor; d SCROLL CURSOR FOR SELECT 2; n int; m int;
BEGIN OPEN c SCROLL FOR SELECT 1; OPEN d; FETCH c INTO n; FETCH d INTO m; INSERT INTO tuned VALUES (n + m); END $$;
TABLE tuned;
