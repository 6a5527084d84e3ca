-- A numeric has all of PostgreSQL's digits, and each of them counts wherever values are compared.
CREATE TABLE rate (id int, rate numeric) DISTRIBUTED BY (rate);
INSERT INTO rate SELECT i, CASE i % 6
    WHEN 0 THEN 0.123456789012345678901234567890123456789 + i % 60 * 1e-45
    WHEN 1 THEN -0.5 - i % 60 * 1e-60
    WHEN 2 THEN round(i % 60 / 8.0, 3 + i % 7 * 11)
    WHEN 3 THEN (i % 4 - 2) * 1e90 + i % 60
    WHEN 4 THEN (i % 60 - 30) * 1e-300 END
FROM generate_series(1, 600) i;
SELECT trim_scale(rate), count(*) FROM rate GROUP BY rate ORDER BY rate;
SELECT count(DISTINCT rate), count(DISTINCT ARRAY[rate, 1]), count(DISTINCT row(rate, id % 2)), count(DISTINCT to_jsonb(rate)) FROM rate;
SELECT id % 2, trim_scale(rate), count(*) FROM rate GROUP BY id % 2, rate, id::text > '3' ORDER BY 1, 2, 3;
SELECT array_agg(id ORDER BY rate DESC, id), array_agg(id ORDER BY ARRAY[rate, -id], id) FROM rate;
SELECT id, rate FROM rate ORDER BY rate, id LIMIT 5 OFFSET 120;
SELECT count(*), sum(a.id - 2 * b.id) FROM rate a JOIN rate b USING (rate);
SELECT count(*), sum(a.rate), sum(b.rate) FROM rate a JOIN rate b ON a.id = b.id + 1;
SELECT count(*) FROM rate JOIN (SELECT (i / 8.0)::numeric(6, 3) AS rate FROM generate_series(1, 60) i) fixed USING (rate);
SELECT count(*) FROM (SELECT rate FROM rate EXCEPT SELECT round(rate, 50) FROM rate) s;
SELECT count(*) FROM rate WHERE rate = 0.25 OR rate > 1e90 OR rate BETWEEN -1e-299 AND 0;
SELECT count(*) FROM rate WHERE rate IN (0.25, 1, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 4e-300, 0.123456789012345678901234567890123456789);
SELECT id % 6, sum(rate), avg(rate), trim_scale(min(rate)), trim_scale(max(rate)), stddev(rate) FROM rate GROUP BY 1 ORDER BY 1;
SELECT id, rank() OVER (ORDER BY rate), sum(rate) OVER (ORDER BY id ROWS 2 PRECEDING), lag(rate) OVER (ORDER BY id) FROM rate WHERE id < 15 ORDER BY id;
UPDATE rate SET id = -id WHERE rate < 0;
DELETE FROM rate WHERE rate > 0.123456789012345678901234567890123456789;
SELECT count(*), sum(id), sum(rate) FROM rate;

-- An upsert finds only its own key.
CREATE TABLE keyed (rate numeric PRIMARY KEY, n int);
INSERT INTO keyed VALUES (0.1234567890123456789012345678901234567891, 1), (2.5, 1);
INSERT INTO keyed VALUES (0.1234567890123456789012345678901234567892, 2), (round(2.5, 70), 2) ON CONFLICT (rate) DO UPDATE SET n = 0;
TABLE keyed;

-- The order of factors does not matter, and neither does whether a rate was computed or written.
SELECT count(*) FROM (SELECT i % 7 + 1.5 AS kg, (1 + i / 100.0) / 7.3 * (1 - i % 23 / 300.0) AS rate FROM generate_series(1, 300) i) s
WHERE (rate * kg * rate)::text <> (rate * rate * kg)::text OR to_jsonb(rate * kg * rate) <> to_jsonb(rate * rate * kg);
SELECT sum(0.33333333333333333333333333333333333333 * i + 1000000), sum(33.3333333333333333 * 33.3333333333333333 * i) FROM generate_series(1, 1000) i;

-- A product of two long rates leaves room for its sums.
CREATE TABLE leg AS SELECT (90 + i % 7 / 7.0)::numeric(18, 16) AS fx, (i * 1000.5)::numeric(12, 2) AS amount, 99.5::numeric(4, 2) AS tax FROM generate_series(1, 1000) i;
SELECT sum(fx * fx), avg(fx * fx), max(fx * fx + amount), sum(tax * 0.3333333333333333 * 0.6213711922373339), max(ARRAY[0.3333333333333333]) FROM leg;

-- Compound interest.
WITH RECURSIVE loan (month, owed) AS (SELECT 0, 250000::numeric UNION ALL SELECT month + 1, owed * (1 + 0.0525 / 12) - 1380.51 FROM loan WHERE month < 900)
SELECT month, scale(owed), round(owed, 2), md5(owed::text) FROM loan WHERE month % 180 = 0 ORDER BY month;
SELECT power(1 + 0.0525 / 12, 360), power(1 + 0.0525 / 12, -360), power(1 + 0.05 / 365 * (1 / 3.0), 3650.5), exp(0.05 / 3 * (10 / 7.0));

-- Each function sees every digit.
SELECT x, floor(x), ceil(x), round(x, 45), trunc(x, 41), x::numeric(38, 18), x::float8, x % 0.7, div(x, 0.7), sign(x), abs(x), min_scale(x),
    sqrt(abs(x)), ln(abs(x)), log(abs(x)), x ^ 3, 7 / x, gcd(x, 0.25), width_bucket(x, -1, 1, 1000), to_char(x, '9.99999999999999999999999999999999999999999EEEE')
FROM (VALUES (12345678901234567891.99999999999999999999999), (-0.99999999999999999999999999999999999999999999999), (1 + 1e-50), (-3e-70)) v (x);
SELECT factorial(60), 2.0 ^ 300, 0.5 ^ 17, 2.0 ^ -17, exp(200.0), exp(-5999.0) = 0, exp(-7000.0) = 0, round(1e60 / 7, -55 + n) FROM (VALUES (0), (1)) v (n);
SELECT array(SELECT generate_series(a, b, c)) FROM (VALUES (1, 2, (1 / 3.0) * (1 / 3.0)), (1e50, 1e50 - 1, -0.25), (1, 0.5, 1), (1, 1.5, -1), (2.0, 2, -1e-60)) v (a, b, c);

-- Near a power of ten, the scale depends on how PostgreSQL estimates the result.
SELECT power(100, 0.5), power(1000, 1 / 3.0), power(0.01, 2.5), power(1e6, -1.5), exp(ln(10.0)), exp(ln(0.001)), ln(22026.47), log(exp(10.0), 7);

-- The limits are PostgreSQL's.
SELECT length((9e131071 + 1e-16383)::text), scale(1e-16000 * 1e-1000), 0e999999;
SELECT 9e131071 + 1e131071;
SELECT '1e131072'::numeric;
SELECT '1e-16384'::numeric;
SELECT exp(6000.0);
SELECT 10.0 ^ 200000;
SELECT n::float8 FROM (VALUES (1), (1e400)) v (n);
SELECT n::bigint FROM (VALUES (1), (1e40)) v (n);
