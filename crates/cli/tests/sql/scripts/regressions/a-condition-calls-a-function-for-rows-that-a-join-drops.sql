-- A PL/pgSQL function in a join's WHERE was interpreted for every row of its table, though the join kept one. That took minutes, or failed.
CREATE TABLE many (id int PRIMARY KEY, n int);
INSERT INTO many SELECT id, id FROM generate_series(1, 20000) id;
CREATE TABLE one AS SELECT 1 AS id;
CREATE FUNCTION is_small(a int) RETURNS bool LANGUAGE plpgsql AS $$BEGIN IF a > 9 THEN RAISE 'too large'; END IF; RETURN true; END$$;
ANALYZE;
SELECT count(*) FROM many JOIN one USING (id) WHERE is_small(n);
SELECT count(*) FROM one JOIN many ON many.id = one.id AND is_small(n);
-- Nor does it draw if it reads a setting, or may send a notice.
CREATE FUNCTION is_allowed(a int) RETURNS bool LANGUAGE plpgsql AS $$BEGIN RETURN is_small(a) AND current_setting('timezone') <> ''; END$$;
CREATE FUNCTION is_known(a int) RETURNS bool LANGUAGE plpgsql AS $$BEGIN IF a IS NULL THEN RAISE WARNING 'none'; END IF; RETURN is_small(a); END$$;
SELECT count(*) FROM many JOIN one USING (id) WHERE is_allowed(n);
SELECT count(*) FROM many JOIN one USING (id) WHERE is_known(n);
