# Rates restored from INSERTs could not be multiplied

- **Seen:** After the restore of a dump made with `--inserts`, `sum(rate * kg)` failed with 22003.
- **Cause:** Only a value that a quotient went into could be rounded, and a literal counted as exact.
- **Fix:** [An unconstrained numeric is now exact](../numerics.md#any-number-of-digits), so nothing needs to be rounded. A literal of more than 20 places is now such a numeric: as a `Decimal` it would leave its products and sums too few digits before the point.
- **Test:** `regressions/rates-restored-from-inserts-cannot-be-multiplied.sql`. The table `charged` of `scripts/long_numerics.sql` now has every rate under its CHECK, and goes through a dump of INSERTs.
- **Cost:** See the fix.
