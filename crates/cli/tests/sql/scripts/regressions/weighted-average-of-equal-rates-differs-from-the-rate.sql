-- Rows that all have one rate differ from their weighted average, in the last of 38 digits. PostgreSQL's products and sums are exact.
-- Cause: a product of quotients fills 38 digits, so `fit` (crates/expr/src/numeric/mod.rs) rounds its product with the weight.
CREATE TABLE shipment AS SELECT g % 50 AS lane, (g % 50 * 37.13 + 11)::numeric(12, 2) AS amount, 7.3::numeric(8, 1) AS kg,
    2.5::numeric(4, 1) AS discount FROM generate_series(1, 5000) g;
CREATE VIEW rated AS SELECT lane, kg, amount / kg * (1 - discount / 300) AS rate FROM shipment;
SELECT count(*) FROM (SELECT lane FROM rated GROUP BY lane HAVING sum(rate * kg) / sum(kg) <> min(rate)) s;
