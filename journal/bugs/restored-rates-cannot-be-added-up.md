# Restored rates could not be added up

- **Seen:** After a dump and a restore, `sum` and `avg` of a column of products of quotients failed with 22003, as did `rate * kg`. An independent review found it.
- **Cause:** Only a value that a quotient went into may be rounded, and text does not tell of that.
- **Fix:** An unconstrained numeric that is read from text, or in binary, with at least 16 places and 17 digits counts as a quotient (`long::as_loaded`), once the cluster version allows it.
- **Test:** `long_numerics.sql`.
- **Limit:** A bare literal is still exact, so this does not help a dump made with `--inserts`, nor rows that were loaded earlier.
- **Cost:** A sum or product of such a value that needs more than 38 digits is rounded there, where it failed with 22003.

This fix has since been replaced: [an unconstrained numeric is exact](../numerics.md#any-number-of-digits).
