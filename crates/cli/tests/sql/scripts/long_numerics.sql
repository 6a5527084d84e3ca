-- Products of quotients have about 40 digits, and their sums and squares have more.
CREATE TABLE shipment AS SELECT g AS id, g % 12 AS lane, ((g % 12 - 4) * 937.13 + 11)::numeric(12, 2) AS amount,
    7.3::numeric(8, 1) AS kg, 2.5::numeric(4, 1) AS discount FROM generate_series(1, 1200) g;
CREATE VIEW rated AS SELECT id, lane, amount / kg * (1 - discount / 300) AS rate, amount / kg * 1.075 AS taxed FROM shipment;

-- Within a lane every row is the same.
SELECT count(*) FROM (SELECT rate, avg(rate) OVER (PARTITION BY lane) AS usual FROM rated) s WHERE rate <> usual;
SELECT count(*) FROM (SELECT rate, avg(rate) OVER (PARTITION BY lane ORDER BY id ROWS 6 PRECEDING) AS usual FROM rated) s WHERE rate <> usual;
SELECT count(*) FROM rated r WHERE rate = (SELECT avg(rate) FROM rated WHERE lane = r.lane);
SELECT lane, avg(rate) = min(rate), sum(rate) = min(rate) * count(*), stddev(rate), var_pop(taxed) FROM rated GROUP BY lane ORDER BY lane;
SELECT lane, sum(rate) / count(*) = min(rate), sum(rate) / 100 = min(rate), sum(rate) / nullif(count(*)::numeric, 0) = min(rate),
    CASE WHEN count(*) > 100 THEN sum(rate) / (count(*) - 100) END, round(sum(rate) / -7, 24) FROM rated GROUP BY lane ORDER BY lane;
SELECT sum(rate) / (count(*) - 1200) FROM rated;

-- A sum does not depend on where its terms lie.
SELECT count(*) FROM (SELECT id % 7 AS k, sum(rate) AS total FROM rated GROUP BY 1) a
    JOIN (SELECT DISTINCT id % 7 AS k, sum(rate) OVER (PARTITION BY id % 7) AS total FROM rated) b USING (k, total);
SELECT round(sum(rate), 28), round(avg(rate), 28), round(avg(-rate), 28), sum(taxed), avg(taxed), round(stddev(rate), 28) FROM rated;
SELECT sum(rate), avg(rate), stddev(rate), sum(rate) FILTER (WHERE id = 0) FROM rated WHERE id < 0;
SELECT sum(1 / (lane - 3.0)) FILTER (WHERE lane <> 3), avg(1 / (lane - 3.0)) FILTER (WHERE lane <> 3) FROM rated;

-- Sums of numerics that nothing has rounded keep their places.
CREATE TABLE plain (k int, n numeric);
INSERT INTO plain VALUES (1, 1), (1, 2.50), (2, 1e30), (2, 0.25), (3, 1e-30), (3, -7), (4, NULL), (5, 0.0000000000000000), (6, 99999999999999999999.999999999999999999), (6, 0);
SELECT k, sum(n), round(avg(n), 4) FROM plain GROUP BY k ORDER BY k;
SELECT k, avg(n), variance(n), stddev_pop(n) FROM plain WHERE k IN (1, 4, 5) GROUP BY k ORDER BY k;

-- Squares of ordinary values.
SELECT round(stddev(1735689600.123456 + id), 10), variance(9000000000000000000 + id), stddev_pop((id * 98765432.1)::numeric(18, 6)) FROM shipment;
SELECT id, stddev(amount) OVER (ORDER BY id ROWS 2 PRECEDING), var_pop(amount) OVER (ORDER BY id) FROM shipment WHERE id < 6 ORDER BY id;

-- Tiny values, rounded.
SELECT id, round(exp(-30.0 * id), 6), round(1 / (1 + exp(-30.0 * id)), 20), (1e-30 / (id + 2))::numeric(10, 2),
    round(100 * (1e-20 / 3 * (1e-20 / id)), 2), 0 / (id + 0.0) * (1.0 / 3) = 0 FROM shipment WHERE id < 5 ORDER BY id;
SELECT round(avg(z), 4) FROM (SELECT (taxed - avg(taxed) OVER ()) / stddev(amount) OVER () AS z FROM rated JOIN shipment USING (id)) s;

-- A handler still catches the overflows that PostgreSQL has too.
CREATE FUNCTION cents_or_null(amount text) RETURNS numeric LANGUAGE plpgsql AS
    $$ BEGIN RETURN amount::numeric(38, 2); EXCEPTION WHEN OTHERS THEN RETURN NULL; END $$;
SELECT cents_or_null('1e40'), cents_or_null('1e36'), cents_or_null('1.005');

-- What is equal in exact arithmetic is equal here.
CREATE VIEW weighed AS SELECT id, lane, kg + id % 7 AS kg, rate FROM rated JOIN shipment USING (id, lane);
CREATE TABLE kept AS SELECT * FROM weighed;
SELECT lane, sum(rate * kg) / sum(kg) = min(rate), sum(rate * kg) / nullif(sum(kg), 0) - max(rate) = 0 FROM weighed GROUP BY lane ORDER BY lane;
SELECT count(*) FROM (SELECT sum(kg * rate) AS cost, sum(kg) AS kg, min(rate) AS rate FROM kept GROUP BY lane) s WHERE cost / kg <> rate;
SELECT count(*) FROM (SELECT rate, sum(rate * kg) OVER w / sum(kg) OVER w AS mean FROM weighed WINDOW w AS (PARTITION BY lane)) s WHERE rate <> mean;
SELECT count(*) FROM weighed WHERE rate * kg / kg <> rate OR (rate + 1000000) - 1000000 <> rate OR rate * (kg + 1) <> rate * kg + rate;
SELECT count(*) FROM weighed w JOIN kept k USING (id) WHERE w.rate * w.kg = k.rate * k.kg;
SELECT count(*) FROM (SELECT lane, sum(rate * kg) / sum(kg) AS rate FROM kept GROUP BY lane) s JOIN weighed USING (lane, rate);
SELECT count(*) FROM (SELECT lane, sum(DISTINCT rate * kg) / sum(DISTINCT kg) AS rate FROM kept GROUP BY lane) s JOIN weighed USING (lane, rate);
SELECT count(*), sum(rate - rate::text::numeric) = 0 FROM weighed WHERE rate = rate::text::numeric AND rate - rate::text::numeric = 0;
SELECT round(1e30 / 7 / 3 + 1, 6), round(1e21 / 7.000000000000000001 * 1000000, 6);

-- Whole quotients, and what they leave, agree with sums and products.
SELECT count(*) FROM (SELECT rate, rate * kg AS cost FROM weighed) s
WHERE floor(cost - cost % 1) <> trunc(cost) OR cost - trunc(cost) <> cost % 1 OR floor((cost - cost % 0.05) * 20) <> div(cost, 0.05)
    OR div(-cost, 7) * 7 + -cost % 7 <> -cost OR div(rate * 5, rate) <> 5 OR cost * 3 % cost <> 0;

-- An array and a row keep all of it too.
CREATE TABLE listed AS SELECT lane, array_agg(rate * kg ORDER BY id) || NULL::numeric AS costs, sum(rate * kg) AS total FROM weighed GROUP BY lane;
SELECT count(*), sum(cardinality(costs)) FROM listed WHERE total = (SELECT sum(cost) FROM unnest(costs) cost) AND costs = costs[1:1] || costs[2:];
SELECT count(*) FROM weighed WHERE (ARRAY[1, rate, NULL])[2] * kg <> rate * kg OR (row(rate, kg, 'x'::text)).f1 * kg <> rate * kg
    OR ARRAY[rate] <> ARRAY[rate::text::numeric] OR array_position(ARRAY[NULL, rate / 3, rate], rate::text::numeric) <> 3;

-- Rates that come back from text, as those of a dump do, can still be added and multiplied.
CREATE TABLE reloaded AS SELECT lane, kg, rate::text::numeric AS rate, (rate * kg)::text::numeric AS cost FROM weighed;
SELECT lane, round(sum(cost), 6), round(avg(rate), 10), round(sum(rate * kg), 6), round(max(rate * rate + 1000000), 6) FROM reloaded GROUP BY lane;

-- Text holds every digit, so what is computed from it is what is computed from the rate.
SELECT lane, min(rate), max(rate * kg), sum(rate), min(rate) / 0.07, -min(rate) / 1000 FROM weighed GROUP BY lane ORDER BY lane;
SELECT DISTINCT lane, scale(rate), min_scale(rate * 10), trim_scale(rate * 10), ARRAY[rate], to_jsonb(rate), (1 / 2.0) * (lane / 8.0) + 0.125 FROM weighed WHERE lane > 0 ORDER BY lane;
SELECT count(*) FROM weighed WHERE rate::text::numeric / 0.07 <> rate / 0.07 OR rate::text::numeric * kg <> rate * kg
    OR to_jsonb(rate)::numeric * kg <> rate * kg OR (ARRAY[rate]::text::numeric[])[1] * kg <> rate * kg;
SELECT count(*) FROM reloaded WHERE cost <> rate * kg OR cost / kg <> rate;
CREATE TABLE charged (id int, kg numeric, rate numeric, cost numeric CHECK (cost = rate * kg));
INSERT INTO charged SELECT id, kg, rate, rate * kg FROM weighed;
INSERT INTO charged VALUES (0, 3, 0.1111111111111111111088888888888888888889, 0.3333333333333333333266666666666666666667),
    (-1, 2, -0.2500000000000000000000000000000000000000, -0.5000000000000000000000000000000000000000);
SELECT count(*) FROM charged;
SELECT id, rate, cost, rate = (1.0 / 3) * (1.0 / 3) FROM charged WHERE id <= 0 ORDER BY id;
SELECT id FROM charged WHERE rate IN (0.1111111111111111111088888888888888888889, '-0.2500000000000000000000000000000000000000') ORDER BY id;
SELECT 3.14159265358979323846264338327950288419716939937510 * 2, 3.14159265358979323846264338327950288419716939937510::numeric(10, 4),
    3.14159265358979323846264338327950288419716939937510::float8, 2.50 * 0.2500000000000000000000000000000000000000;

-- A rate is what its own places and its own text make of it.
SELECT count(*) FROM weighed WHERE round(rate, scale(rate)) <> rate OR trunc(rate * 1000, min_scale(rate * 1000)) <> rate * 1000;
SELECT count(*) FROM weighed WHERE to_number(abs(rate)::text, '9999.' || repeat('9', 60)) <> abs(rate);
