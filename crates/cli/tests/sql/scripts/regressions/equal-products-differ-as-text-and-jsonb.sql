-- The order of a product's factors must not matter, also once it is text or jsonb.
-- Cause: each step rounded its result, and the rounded digits were printed.
SELECT count(*) FILTER (WHERE (rate * kg * rate)::text <> (rate * rate * kg)::text), count(*) FILTER (WHERE to_jsonb(rate * kg * rate) <> to_jsonb(rate * rate * kg))
FROM (SELECT i % 7 + 1.5 AS kg, (1 + i / 100.0) / 7.3 * (1 - i % 23 / 300.0) AS rate FROM generate_series(1, 300) i) s;
