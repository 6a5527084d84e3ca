-- Most of these weights are too small for 38 places, which does no harm beside the others.
CREATE TABLE visit AS SELECT g AS id, g % 50 AS customer, (g * 37.13 - 900)::numeric(12, 2) AS amount, g * 1.5::numeric AS age
    FROM generate_series(1, 200) g;

SELECT round(sum(exp(-age)), 20), round(avg(exp(-age)), 20), max(exp(-age)), round(stddev(exp(-age)), 10) FROM visit;
SELECT round(sum(amount * exp(-age)) / sum(exp(-age)), 2), round(sum(amount * power(0.5, age / 2)) FILTER (WHERE id > 1), 2) FROM visit;
SELECT count(*) FILTER (WHERE exp(-age) < 0.01), count(*) FILTER (WHERE exp(-age) > 0), count(exp(-age)) FROM visit;
SELECT count(*) FROM visit WHERE amount * exp(-age) < 0 AND exp(-age) IS NOT NULL;
SELECT id, greatest(exp(-age), 0.001), to_char(exp(-age), '0.0000'), round(amount * (1 - exp(-age)), 2) FROM visit WHERE id % 40 = 1 ORDER BY id;
SELECT id, round(exp(-age) / sum(exp(-age)) OVER (), 6) FROM visit ORDER BY id;
WITH weighted AS MATERIALIZED (SELECT id, exp(-age) AS weight FROM visit) SELECT id, round(weight, 4) FROM weighted ORDER BY id;
SELECT id FROM visit ORDER BY exp(-age) DESC LIMIT 3;
SELECT customer FROM visit GROUP BY customer ORDER BY sum(exp(-2 * age)) DESC LIMIT 3;
SELECT floor(100 * exp(-age)), ceil(exp(-age)), sign(amount * exp(-age)), width_bucket(exp(-age), 0, 1, 10), count(*)
    FROM visit GROUP BY 1, 2, 3, 4 ORDER BY 1, 2, 3, 4;
SELECT round(min(exp(-age)), 4), max(exp(-age)) * 100 FROM visit;
SELECT customer, 100 * max(exp(-2 * age)) FROM visit GROUP BY customer HAVING max(exp(-2 * age)) > 0.001 ORDER BY customer;

-- They keep their order, and are told apart.
CREATE VIEW weights AS SELECT id, customer, amount, exp(-age) AS weight, power(0.3, age + 0.25) AS decay FROM visit;
SELECT id, rank() OVER (ORDER BY weight), rank() OVER (ORDER BY amount * weight DESC), dense_rank() OVER (ORDER BY decay),
    rank() OVER (ORDER BY -weight / (id + 2)), rank() OVER (ORDER BY sqrt(weight)), rank() OVER (ORDER BY power(weight, 1.5)) FROM weights ORDER BY id;
SELECT customer, rank() OVER (ORDER BY sum(weight)), rank() OVER (ORDER BY avg(amount * weight)), rank() OVER (ORDER BY min(weight)),
    rank() OVER (ORDER BY stddev(weight)) FROM weights WHERE id > 60 GROUP BY customer ORDER BY customer;
WITH late AS MATERIALIZED (SELECT id, weight FROM weights WHERE id > 70) SELECT id FROM late WHERE weight = (SELECT max(weight) FROM late);
WITH late AS MATERIALIZED (SELECT id, weight FROM weights WHERE id > 70) SELECT count(*) FROM late a JOIN late b USING (weight);
SELECT count(*) FILTER (WHERE exp(-age) - exp(-age - 1) > 0), count(*) FILTER (WHERE sqrt(exp(-age)) < 1e-20),
    count(*) FILTER (WHERE exp(-age - 100) * 1e15 * 1e15 * 1e15 > 0.001), count(*) FILTER (WHERE exp(-age * 10) = 0) FROM visit;
SELECT sign(variance(weight)), sign(sum(weight * (id - 80))) FROM weights WHERE id > 70;
SELECT id, sign((1e-15 / age * power(0.5, id + 0.5)) ^ 2) FROM visit WHERE id < 30 ORDER BY id;
SELECT id, rank() OVER (ORDER BY weight % 1), rank() OVER (ORDER BY weight::float8) FROM weights ORDER BY id;

-- A whole power is zero just where PostgreSQL's is, since it has the places of its base.
SELECT id, sign(base ^ 2), sign((base / 7) ^ 2), sign((base * (1 / 3.0)) ^ 3), sign((base + base) ^ 2), sign((sum(base) OVER (PARTITION BY id)) ^ 2)
FROM (SELECT id, 1e-15 / 12.3 * power(0.5, id + 0.5) AS base FROM visit) s ORDER BY id;
