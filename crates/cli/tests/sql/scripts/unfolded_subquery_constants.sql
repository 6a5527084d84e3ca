-- PostgreSQL folds none of these constants into the CASE, so a new table must not round what is added later.
CREATE TABLE fare (id int, n numeric(10, 2));
INSERT INTO fare VALUES (1, 1.25), (2, 2.5);
CREATE FUNCTION one() RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION another() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
CREATE TABLE t1 AS SELECT CASE WHEN y = 1 THEN n ELSE 0.125 END AS c FROM fare, (SELECT one() AS y) q;
CREATE TABLE t2 AS SELECT CASE WHEN y = 1 THEN n ELSE 0.125 END AS c FROM fare, (SELECT 1 AS y, another()) q;
CREATE TABLE t3 AS SELECT CASE WHEN q IS NOT NULL THEN n ELSE 0.125 END AS c FROM fare, (SELECT 1 AS y) q;
CREATE TABLE t4 AS WITH q AS (SELECT 1 AS y), p AS (SELECT y FROM q) SELECT CASE WHEN y = 1 THEN n ELSE 0.125 END AS c FROM fare, q;
CREATE TABLE t6 AS SELECT CASE WHEN y = 1 THEN n ELSE 0.125 END AS c FROM fare, (SELECT 1 AS y, pg_relation_size('fare')) q;
CREATE TABLE t7 AS SELECT CASE WHEN ROW(y) IS NOT NULL THEN n ELSE 0.125 END AS c, CASE WHEN q.* IS NOT NULL THEN n ELSE 0.125 END AS d FROM fare, (SELECT 1 AS y) q;
CREATE TABLE t8 AS SELECT CASE WHEN y = 1 THEN n ELSE 0.125 END AS c FROM fare LEFT JOIN (SELECT 1 AS y) q ON id = 1;
CREATE TABLE t9 AS SELECT CASE WHEN y = 1 THEN n ELSE 0.125 END AS c FROM fare, (SELECT 1 AS y) q GROUP BY n, ROLLUP (y);
CREATE TABLE t10 AS SELECT CASE WHEN r IS NOT NULL THEN n ELSE 0.125 END AS c FROM fare, (SELECT ROW(1, 2) AS r) q;
CREATE TABLE t11 AS SELECT CASE WHEN y THEN 0.125 ELSE n END AS c FROM (SELECT id = ANY ('{}') AS y, n FROM fare) q;
-- The column beside such a one is still folded.
CREATE TABLE t5 AS WITH q AS MATERIALIZED (SELECT 1 AS y) SELECT CASE WHEN y = 1 THEN n ELSE 0.125 END AS c, CASE WHEN true THEN n ELSE 0 END AS d FROM fare, q;
-- So is the test of a constant column against no elements.
CREATE TABLE t12 AS SELECT CASE WHEN y = ANY ('{}') THEN 0.125 ELSE n END AS c FROM fare, (SELECT 1 AS y) q;
SELECT relname, attname, format_type(atttypid, atttypmod) FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
    WHERE relnamespace = current_schema::regnamespace AND attnum > 0 AND relname ~ '^t[0-9]' ORDER BY 1, 2;
