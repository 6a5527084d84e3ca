-- A key of grouping sets that has no columns is taken for a constant, or is not, otherwise than in PostgreSQL.
-- Cause: the binder does not know which calls of a user's functions PostgreSQL folds, and takes no literal for a key.
CREATE TABLE price (n numeric(6, 3));
INSERT INTO price VALUES (1.5);
CREATE FUNCTION successor(a int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT a + 1';
SELECT successor(1) IS NULL FROM price GROUP BY ROLLUP (successor(1)), n;
SELECT (SELECT 1) IS NULL FROM price GROUP BY ROLLUP ((SELECT 1)), n;
SELECT 'price'::regclass::text IS NULL FROM price GROUP BY ROLLUP ('price'::regclass::text), n;
SELECT count(*) OVER (PARTITION BY 2::bigint) FROM price GROUP BY ROLLUP (2::bigint), n;
