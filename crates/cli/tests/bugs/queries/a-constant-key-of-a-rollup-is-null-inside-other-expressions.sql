-- A key of grouping sets that is computed from constants alone is NULL in the subtotals inside other expressions too.
-- Cause: PostgreSQL folds constants first, and takes no constant for a key. The binder makes that exception only for a literal.
CREATE TABLE price (n numeric(6, 3));
INSERT INTO price VALUES (1.5);
SELECT CASE WHEN 1 + 1 = 2 THEN n ELSE 0.125 END FROM price GROUP BY ROLLUP (1 + 1), n;
SELECT 1 + 1, (1 + 1) + n FROM price GROUP BY ROLLUP (1 + 1), n;
SELECT 1 + 1, 1 + 1, grouping(1 + 1) FROM price GROUP BY ROLLUP (1), n;
SELECT count(*) FROM price GROUP BY CUBE (upper('a'), n) HAVING upper('a') IS NULL;
SELECT count(*) OVER (PARTITION BY (1 + 1) IS NULL), count(1 + 1) OVER () FROM price GROUP BY ROLLUP (1 + 1), n;

-- These agree, and a fix must keep them so.
SELECT 2, 2 + n FROM price GROUP BY ROLLUP (1), n;
SELECT 1 + 1, count(*) OVER (PARTITION BY 1 + 1) FROM price GROUP BY ROLLUP (1 + 1), n;
SELECT (current_user = '') IS NULL FROM price GROUP BY ROLLUP (current_user = ''), n;
SELECT 1 + 1, count(*) OVER (ORDER BY 1 + 1 RANGE 1 PRECEDING) FROM price GROUP BY ROLLUP (1 + 1), n;
SELECT (ROW(1, 2) IS NULL) IS NULL FROM price GROUP BY ROLLUP (ROW(1, 2) IS NULL), n;
CREATE FUNCTION groups(a int) RETURNS bigint LANGUAGE sql
  AS 'SELECT count(*) FROM (SELECT n FROM price GROUP BY CUBE (a + 1, n) HAVING a + 1 IS NOT NULL) kept';
SELECT groups(1);
