-- A key of grouping sets is NULL in the subtotals, even if binding has computed it.
CREATE TABLE price (n numeric(6, 3));
INSERT INTO price VALUES (1.5);
SELECT 'price'::regclass::text IS NULL FROM price GROUP BY ROLLUP ('price'::regclass::text), n;
SELECT count(*) OVER (PARTITION BY 2::bigint) FROM price GROUP BY ROLLUP (2::bigint), n;
SELECT current_user IS NULL FROM price GROUP BY ROLLUP (current_user), n;
SELECT 2, 2 + n FROM price GROUP BY ROLLUP (1), n;
SELECT 1 + 1, count(*) OVER (PARTITION BY 1 + 1) FROM price GROUP BY ROLLUP (1 + 1), n;
SELECT (current_user = '') IS NULL FROM price GROUP BY ROLLUP (current_user = ''), n;
SELECT 1 + 1, count(*) OVER (ORDER BY 1 + 1 RANGE 1 PRECEDING) FROM price GROUP BY ROLLUP (1 + 1), n;
SELECT (ROW(1, 2) IS NULL) IS NULL FROM price GROUP BY ROLLUP (ROW(1, 2) IS NULL), n;
CREATE FUNCTION groups(a int) RETURNS bigint LANGUAGE sql
  AS 'SELECT count(*) FROM (SELECT n FROM price GROUP BY CUBE (a + 1, n) HAVING a + 1 IS NOT NULL) kept';
SELECT groups(1);
