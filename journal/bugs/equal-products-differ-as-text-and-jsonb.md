# Equal products differed as text and jsonb

- **Seen:** An independent review found that `rate * kg * rate` and `rate * rate * kg` differed as text and as jsonb in 126 of 300 rows. A `stddev` of such rates showed 53 digits, of which 41 were PostgreSQL's.
- **Cause:** Each step rounded the last guard digit, and text held them all.
- **Fix:** [An unconstrained numeric is now exact](../numerics.md#any-number-of-digits), so no step of a product rounds.
- **Test:** `regressions/equal-products-differ-as-text-and-jsonb.sql`, and `scripts/exact_numerics.sql`.
- **Cost:** See the fix. **Failed before:** with 38 digits in text, what was computed from a restored dump differed from its source.
