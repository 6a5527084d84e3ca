# The square of a tiny product was zero too soon

- **Seen:** `sign((1e-15 / 12.3 * power(0.5, 37.5)) ^ 2)` was 0, and 1 in PostgreSQL.
- **Cause:** PostgreSQL 15 rounds a whole power to the places of its base. A [remainder](weighted-average-of-equal-rates-differs-from-the-rate.md) ends at the 53rd, and did not count those beyond.
- **Fix:** It carries PostgreSQL's scale (`Remainder::full_scale`) through sums, products, quotients and powers. Failing instead would have refused `sum((amount * exp(-age)) ^ 2)`.
- **Test:** The reproduction, and `decayed_weights.sql`.
- **Limit:** A file has no room for that scale, so a stored base counts as having at most 53 places.

This fix has since been replaced: [an unconstrained numeric is exact](../numerics.md#any-number-of-digits).
