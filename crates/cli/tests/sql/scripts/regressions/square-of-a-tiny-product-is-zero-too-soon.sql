-- PostgreSQL rounds a whole power to the places of its base. This base has 60, so its square, of about 1e-55, is not zero.
-- Cause: a numeric and its remainder had at most 53 places, and did not tell how many more were dropped (crates/expr/src/numeric/long.rs).
SELECT sign((1e-15 / 12.3 * power(0.5, 37.5)) ^ 2);
