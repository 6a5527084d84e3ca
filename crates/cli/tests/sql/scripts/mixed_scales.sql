-- Numerics whose rows show different scales, through every operator that carries them as a decimal and a scale.
-- Each is cast to text, so that its places count.
CREATE TABLE sale (id int, shop int, price numeric(12,2), tip numeric(9,3), rate numeric(5,4), units int, huge numeric(38,2), free numeric)
    DISTRIBUTED BY (id);
INSERT INTO sale SELECT n, n % 13, CASE WHEN n % 13 > 1 AND n % 3 > 0 THEN (n % 41 - 20) * 0.25 + 0.01 END,
    CASE WHEN n % 13 > 0 AND n % 5 = 0 THEN n % 7 * 0.125 + 0.001 END, CASE WHEN n % 4 = 0 THEN n % 9 * 0.0125 END, nullif(n % 6, 5),
    CASE WHEN n % 2 = 0 THEN 999999999999999999999999999999999999.99 END, n / 8.0
FROM generate_series(1, 6000) n;
CREATE TABLE shop (shop int, rent numeric(7,1)) DISTRIBUTED BY (shop);
INSERT INTO shop SELECT n, CASE WHEN n % 2 = 0 THEN n * 1.5 END FROM generate_series(3, 15) n;

SELECT id, (coalesce(price, 0) + coalesce(tip, 0))::text, (coalesce(price, 1) * coalesce(rate, 1))::text, (-coalesce(tip, price, units))::text,
    abs(coalesce(price, -2) - units)::text, (coalesce(price, 0) + tip)::text, (coalesce(tip, 0) - price)::text
FROM sale WHERE id < 200;
SELECT id, greatest(price, 0, tip)::text, least(coalesce(price, 0), 0.0, units)::text, nullif(coalesce(price, units), 0.00)::text,
    greatest(rate, 0)::text, greatest(0, rate)::text, (CASE WHEN units > 3 THEN price WHEN units > 1 THEN tip WHEN units = 0 THEN 7 END)::text
FROM sale WHERE id < 200;
SELECT shop, sum(coalesce(price, 0) + coalesce(tip, 0))::text, sum(CASE WHEN units > 2 THEN price ELSE units END)::text,
    avg(coalesce(price, 0) * coalesce(rate, 1))::text, (sum(coalesce(tip, 1)) FILTER (WHERE units = 9))::text,
    max(coalesce(price, 1))::text, min(coalesce(tip, -1))::text, min(coalesce(price, 3))::text, max(-coalesce(tip, 5))::text,
    count(DISTINCT coalesce(price, 0)), count(coalesce(price, units))
FROM sale GROUP BY ROLLUP (shop);
SELECT sum(coalesce(price, 1))::text, max(coalesce(price, 1))::text FROM sale WHERE id < 0;

-- Through CTEs, unions and outer joins.
WITH lines AS MATERIALIZED (
    SELECT id, shop, coalesce(price, 0) AS amount FROM sale
    UNION ALL SELECT id, shop, tip FROM sale WHERE tip IS NOT NULL
    UNION ALL SELECT id, shop, 0 FROM sale WHERE id < 50
    UNION ALL SELECT id, shop, NULL FROM sale WHERE id < 9
), totals AS (SELECT shop, sum(amount) AS total, count(*) AS n FROM lines GROUP BY 1)
SELECT shop, total::text, (coalesce(total, 0) - coalesce(rent, 0))::text, (total / n)::text, round(total, 1)::text, total::int, total::float8,
    (SELECT sum(amount)::text FROM lines l WHERE l.shop = t.shop AND amount < 1)
FROM totals t FULL JOIN shop USING (shop);
SELECT amount::text, count(*) FROM (SELECT coalesce(price, 0) AS amount FROM sale UNION ALL SELECT free FROM sale WHERE id < 9 AND id <> 8) t GROUP BY amount;
SELECT amount::text FROM (SELECT coalesce(price, 0) AS amount FROM sale UNION SELECT tip FROM sale) t;
SELECT s.id, a::text, b::text FROM (SELECT id, coalesce(price, units) AS a FROM sale WHERE id < 60) s
LEFT JOIN (SELECT coalesce(rent, 2) AS b FROM shop) r ON a = b;
SELECT id, amount FROM (SELECT id, coalesce(tip, price, 0) AS amount FROM sale) t ORDER BY amount DESC, id LIMIT 7;
SELECT count(*) FILTER (WHERE price IN (3.01, 4, NULL)), count(*) FILTER (WHERE price NOT IN (3.01, NULL)),
    count(*) FILTER (WHERE (price IN (0.010, NULL)) IS NULL), count(*) FILTER (WHERE coalesce(tip, 0) IN (0, 0.126, NULL))
FROM sale;

-- Through windows.
SELECT id, (sum(amount) OVER running)::text, (sum(amount) OVER (running ROWS 1 PRECEDING))::text, (lag(amount, 1, 0.5) OVER running)::text,
    (lead(price, 2, 0) OVER running)::text, (first_value(amount) OVER running)::text, (max(amount) OVER running)::text,
    rank() OVER (PARTITION BY amount ORDER BY id), count(*) OVER (ORDER BY amount RANGE 0.5 PRECEDING)
FROM (SELECT *, coalesce(price, 0) AS amount FROM sale WHERE id < 300) t WINDOW running AS (PARTITION BY shop ORDER BY id);

-- What would not fit in 38 digits is still exact.
SELECT id, (coalesce(huge, 0) + coalesce(huge, 1))::text, (coalesce(huge, 1) * coalesce(price, 1))::text, coalesce(huge, rate)::text FROM sale WHERE id < 9;
SELECT sum(coalesce(huge, 1))::text, max(coalesce(huge, 1))::text FROM sale;

-- Stored, returned and recursive values keep their scales.
CREATE TABLE kept (id int, amount numeric) DISTRIBUTED BY (id);
WITH shared AS MATERIALIZED (SELECT id, coalesce(price, 0) + coalesce(tip, 0) AS amount FROM sale WHERE id < 40)
INSERT INTO kept SELECT * FROM shared RETURNING id, amount::text;
UPDATE kept SET amount = coalesce(rate, 1) FROM sale WHERE sale.id = kept.id AND kept.id > 20 RETURNING kept.id, coalesce(price, 0)::text;
SELECT id, amount::text FROM kept;
WITH RECURSIVE start AS MATERIALIZED (SELECT id, coalesce(price, 0) AS amount FROM sale WHERE id < 30),
balance AS (SELECT * FROM start WHERE id = 1 UNION ALL SELECT s.id, b.amount + s.amount FROM balance b JOIN start s ON s.id = b.id + 1)
SELECT id, amount::text FROM balance;

-- A term whose type has all 38 digits is not itself a sum, and a few dozen of them pass those digits.
CREATE TABLE vast (id int, a numeric(18,2), b numeric(18,2));
INSERT INTO vast SELECT n, 9999999999999999.99, 9999999999999999.99 FROM generate_series(1, 500) n;
SELECT sum(coalesce(a, 0) * coalesce(b, 0) * 10), sum(coalesce(a * b, 0) + coalesce(a, 0) + coalesce(b, 0)) FROM vast;
SELECT sum(total + coalesce(a, 0) * coalesce(b, 0) * 10)
FROM vast JOIN (SELECT id, sum(coalesce(a, 0)) AS total FROM vast GROUP BY id) totals USING (id);
