# The square of a tiny product is zero too soon (open)

- **Seen:** `sign((1e-15 / 12.3 * power(0.5, 37.5)) ^ 2)` is 0, and 1 in PostgreSQL. The power itself, of about 1e-55, fails with 22003 if it is shown.
- **Cause:** PostgreSQL 15 rounds a whole power to the places of its base. A [remainder](bug-weighted-average-of-equal-rates-differs-from-the-rate.md) ends at the 53rd, and does not count those beyond.
- **Tried:** Taking the places from the remainder, which mended the powers above 1e-53. Failing instead would refuse `sum((amount * exp(-age)) ^ 2)`, which is right today. The cure is to carry PostgreSQL's scale through every step.
- **Test:** `wrong/square-of-a-tiny-product-is-zero-too-soon.sql`, an expected failure.
