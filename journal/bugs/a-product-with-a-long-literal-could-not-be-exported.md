# A product with a long literal could not be exported

- **Seen:** An independent review found that a Parquet export of `amount * tax * 0.3333333333333333` failed with 22003 once [numerics were exact](../numerics.md#any-number-of-digits). `max(ARRAY[0.3333333333333333])` was refused too. Both had worked.
- **Cause:** A literal of 16 places, such as a float that a client spells out, had become an unconstrained numeric. An export gives those 18 places.
- **Fix:** A literal of up to 20 places is a `Decimal` again, as it is below cluster version 3.
- **Test:** `a_product_with_a_long_literal_keeps_its_places_in_parquet` in `cluster/exports.rs`.
- **Cost:** Both still fail for a longer literal, or one that is cast to `numeric`, until the result is cast. As a `Decimal`, a factor of 28 places would make sums of money overflow.
