# Numerics that differ beyond 38 digits were equal

- **Seen:** An independent review found that two inputs of 40 digits that differ in the last were equal to `=`, DISTINCT and keys, so an upsert of one changed the other's row. `floor`, `round` and a cast to `bigint` rounded twice.
- **Cause:** A value had two identities. Its digits beyond the 38th were read and printed as guard digits, and comparisons ignored them.
- **Fix:** [An unconstrained numeric is now exact](../numerics.md#any-number-of-digits), and every digit counts. The guard digits are gone. Below version 3 such input fails with 22003, as it always did.
- **Test:** `queries/numerics-that-differ-beyond-38-digits-are-equal.py`, and `scripts/exact_numerics.sql`.
- **Cost:** See the fix. **Failed before:** to refuse such input was to refuse a dump.
