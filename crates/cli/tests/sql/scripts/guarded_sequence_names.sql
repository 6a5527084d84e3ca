-- A computed name that means nothing fails only when a row needs it. A quoted one always does.
CREATE TABLE t AS SELECT id FROM generate_series(1, 6) id;
CREATE SEQUENCE s;
CREATE FUNCTION named(name text) RETURNS text LANGUAGE plpgsql STABLE AS 'BEGIN RETURN name; END';
SELECT CASE WHEN id > 100 THEN nextval(named('absent')) ELSE 0 END FROM t;
SELECT CASE WHEN id > 100 THEN setval(named('absent'), 1) ELSE 0 END FROM t;
SELECT CASE WHEN id > 100 THEN currval('absent'::text) ELSE nextval('s') END FROM t;
SELECT CASE WHEN id > 100 THEN (SELECT nextval(named('absent'))) ELSE 0 END FROM t;
SELECT nextval('abs' || 'ent') FROM t WHERE id > 100;
SELECT CASE WHEN id > 5 THEN nextval(named('absent')) ELSE 0 END FROM t;
SELECT CASE WHEN id > 100 THEN nextval('absent') ELSE 0 END FROM t;
SELECT nextval(named('absent'));
SELECT nextval(named('s'));
INSERT INTO t SELECT CASE WHEN id > 100 THEN nextval(named('absent')) ELSE 0 END FROM t;
UPDATE t SET id = CASE WHEN id > 100 THEN nextval(named('absent')) ELSE id END;
UPDATE t SET id = nextval(named('absent'));
CREATE FUNCTION drawn(above int) RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE name text := 'hidden';
BEGIN RETURN (SELECT max(CASE WHEN id > above THEN nextval(name) ELSE 0 END) FROM t); END $$;
SELECT drawn(100);
SELECT drawn(0);
