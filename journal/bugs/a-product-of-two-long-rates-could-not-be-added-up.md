# A product of two long rates could not be added up

- **Seen:** An independent review found that `sum(a * b)` of two `numeric(18, 16)` columns failed with 22003 once it passed a million. So did `a * b + amount`, and `sum(tax * 0.3333333333333333 * 0.6213711922373339)`.
- **Cause:** The product fitted 38 digits, so it was a `Decimal` of 32 places or more. Its sums kept those, and had at most six digits before the point.
- **Fix:** From cluster version 3, a product of two factors of 16 places or more is an unconstrained numeric.
- **Test:** `scripts/exact_numerics.sql`.
- **Cost:** Such a product is slower, and needs a cast to be exported as Parquet, or to be in an array of which `max` is taken.
