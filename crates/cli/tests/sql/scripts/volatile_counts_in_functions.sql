-- A volatile count in a function is drawn for each calling row. Twenty draws of 900 rows give over nine different ones.
CREATE TABLE auditor AS SELECT generate_series(1, 1000) AS id;
CREATE TABLE invoice AS SELECT id, 1 AS kind, 0 AS auditor FROM generate_series(2001, 2020) id;
CREATE FUNCTION in_sql() RETURNS int LANGUAGE sql AS 'SELECT id FROM auditor ORDER BY id OFFSET floor(random() * 900) LIMIT 1';
CREATE FUNCTION counting() RETURNS int LANGUAGE sql AS 'SELECT id FROM auditor OFFSET floor(random() * (SELECT count(*) FROM auditor)) LIMIT 1';
CREATE FUNCTION in_plpgsql(k int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE drawn int;
BEGIN SELECT id INTO drawn FROM auditor WHERE id > k ORDER BY id OFFSET floor(random() * 900) LIMIT 1; RETURN drawn; END $$;
CREATE FUNCTION by_variable() RETURNS int LANGUAGE plpgsql AS $$
DECLARE n int := (SELECT count(*) FROM auditor);
BEGIN RETURN (SELECT id FROM auditor OFFSET floor(random() * n) LIMIT 1); END $$;
CREATE FUNCTION nested() RETURNS int LANGUAGE sql AS 'SELECT in_sql() + 1';
SELECT count(DISTINCT in_sql()) > 9, count(DISTINCT counting()) > 9, count(DISTINCT nested()) > 9, count(in_sql()) FROM invoice;
SELECT count(DISTINCT in_plpgsql(1)) > 9, count(DISTINCT in_plpgsql(kind)) > 9, count(in_plpgsql(1)) FROM invoice;
SELECT count(DISTINCT by_variable()) > 9, count(by_variable()) FROM invoice;
SELECT count(DISTINCT drawn) > 9, count(*) FROM (SELECT id, in_sql() AS drawn FROM invoice GROUP BY id) q;
SELECT count(*) > 9 FROM (SELECT in_sql() FROM invoice GROUP BY in_sql()) q;
SELECT count(*) FROM invoice WHERE in_sql() > 0;
SELECT count(*) FROM invoice a LEFT JOIN invoice b ON a.id = b.id AND in_sql() > 0;
SELECT count(*) FROM (SELECT in_sql() FROM invoice ORDER BY id LIMIT 5) q;
SELECT in_sql() > 0, in_plpgsql(1) > 0, by_variable() > 0 WHERE true;
SELECT count(*) FROM invoice, in_plpgsql(1);
SELECT count(*) FROM invoice, in_sql();
UPDATE invoice SET auditor = in_plpgsql(1);
SELECT count(DISTINCT auditor) > 9 FROM invoice;
UPDATE invoice SET auditor = CASE WHEN id > 2001 THEN in_sql() END;
SELECT count(DISTINCT auditor) > 9 FROM invoice;
CREATE FUNCTION dyn() RETURNS int LANGUAGE plpgsql AS $$ DECLARE d int; BEGIN EXECUTE 'SELECT id FROM auditor OFFSET floor(random() * 900) LIMIT 1' INTO d; RETURN d; END $$;
CREATE FUNCTION some_rows() RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT id FROM auditor OFFSET floor(random() * 900) LIMIT 3; END $$;
SELECT count(*) FROM some_rows() s WHERE s > 0;
SELECT count(*) FROM invoice, dyn();
SELECT dyn() > 0 WHERE true;
