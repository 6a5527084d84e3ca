-- A PL/pgSQL function in a join's WHERE was interpreted for every row of its table, though the join kept one. That took minutes, or failed.
-- Cause: a function is VOLATILE by default, so crates/planner/src/volatile_conditions.rs moved it although it only computes.
CREATE TABLE many (id int PRIMARY KEY, n int);
INSERT INTO many SELECT id, id FROM generate_series(1, 20000) id;
CREATE TABLE one AS SELECT 1 AS id;
CREATE FUNCTION is_small(a int) RETURNS bool LANGUAGE plpgsql AS $$BEGIN IF a > 9 THEN RAISE 'too large'; END IF; RETURN true; END$$;
ANALYZE;
SELECT count(*) FROM many JOIN one USING (id) WHERE is_small(n);
SELECT count(*) FROM one JOIN many ON many.id = one.id AND is_small(n);
