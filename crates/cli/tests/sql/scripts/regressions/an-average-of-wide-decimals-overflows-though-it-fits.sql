-- Every value and each result fit in 38 digits. Only the hidden totals do not.
CREATE TABLE holding (n int, units numeric(38,18), whole numeric(38,0));
INSERT INTO holding SELECT n, 90000000000000000000 + n / 7.0, 9e37 + n FROM generate_series(1, 300) n;
SELECT avg(units), avg(whole), avg(-whole), avg(DISTINCT units), avg(units) FILTER (WHERE n > 5) FROM holding;
SELECT n % 3, avg(units), avg(coalesce(units, 0)), avg(CASE WHEN n > 5 THEN whole ELSE 0 END) FROM holding GROUP BY ROLLUP (1);
SELECT avg(units) FROM (SELECT units FROM holding UNION ALL SELECT 0) s;
SELECT avg(a.units) FROM holding a JOIN holding b ON a.n % 5 = b.n % 5;
SELECT n FROM holding a WHERE units > (SELECT avg(units) FROM holding b WHERE b.n % 2 = a.n % 2);
SELECT avg(total) FROM (SELECT sum(whole) AS total FROM holding GROUP BY n) s;
SELECT n, avg(units) OVER (), avg(whole) OVER (ORDER BY n), avg(units) OVER (PARTITION BY n % 2 ORDER BY n ROWS 9 PRECEDING) FROM holding;
SELECT variance(whole), stddev_pop(units), regr_avgx(n, units)::real, percentile_cont(0.5) WITHIN GROUP (ORDER BY whole) FROM holding;
SELECT n, stddev(whole) OVER (ORDER BY n ROWS 9 PRECEDING) FROM holding;
SELECT avg(2147483647 - n), avg(9223372036854775807 - n) FROM holding;

-- These overflow in PostgreSQL too.
SELECT avg(interval '2000000000 days' + n * interval '1 day') FROM holding;
SELECT avg(1e308::float8 - n) FROM holding;

-- The count times the sum of the squares passes 38 digits.
CREATE TABLE price (amount numeric(12,0), n int);
INSERT INTO price SELECT 999999999999 - n % 2 * 100000000000, n FROM generate_series(1, 3400) n;
SELECT (regr_sxx(a.amount, a.amount) / 1e20)::real FROM price a, price b;

-- Totals that pass 128 bits in both directions and come back, many groups, and groups without a value.
CREATE TABLE swing AS SELECT n, (CASE WHEN n % 7 > 0 THEN sign(150.5 - n) * whole END)::numeric(38,0) AS whole, n::numeric(15,2) AS price FROM holding;
SELECT avg(whole), avg(price * price), avg(whole) FILTER (WHERE n < 0), sum(whole::numeric) FILTER (WHERE n BETWEEN 150 AND 151) FROM swing;
SELECT n % 7, avg(whole), avg(price * price), percentile_disc(0.5) WITHIN GROUP (ORDER BY n) FROM swing GROUP BY 1;
SELECT n % 7, avg(whole), count(DISTINCT n % 5), string_agg(n::text, '' ORDER BY n) FROM swing GROUP BY 1;
SELECT n, avg(whole), avg(CASE WHEN n % 2 = 0 THEN price * price ELSE 0 END) FROM swing GROUP BY n;
SELECT n, avg(whole) OVER (ORDER BY n ROWS BETWEEN 20 PRECEDING AND 20 FOLLOWING EXCLUDE CURRENT ROW), avg(price * price) OVER (ORDER BY n) FROM swing;
