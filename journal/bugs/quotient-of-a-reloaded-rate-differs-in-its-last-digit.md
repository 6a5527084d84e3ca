# The quotient of a reloaded rate differed in its last digit

- **Seen:** An independent review found that `rate::text::numeric / 7 <> rate / 7`, where `rate` is a product of quotients. After a dump and restore a stored `rate * kg` differed from the recomputed one,
  and the rows broke `CHECK (cost = rate * kg)`. The two were equal before [guard digits](weighted-average-of-equal-rates-differs-from-the-rate.md).
- **Cause:** Text held 38 digits. A computed value has up to 15 more, which can tip the rounding of the next step.
- **Fix:** The text and binary formats hold the guard digits, and input and literals take them back (`prints_guard_digits` in `expr/src/numeric/long.rs`). So a product of two quotients is printed as PostgreSQL prints it.
  `scale`, `min_scale` and `trim_scale` agree with the text.
- **Test:** The reproduction, the end of `long_numerics.sql` with its round trip through dumps, and the tests of `long.rs`.
- **Cost:** A client may be sent 53 digits, and a dump that holds such values needs cluster version 3. Printing and reading one uses big integers.
  It brought two wrong answers, both rarer than this one: [long inputs are compared by 38 digits](numerics-that-differ-beyond-38-digits-are-equal.md), and [equal values can print differently](equal-products-differ-as-text-and-jsonb.md).
- **Review:** An independent review found that `round(x, scale(x))`, `trunc(x, min_scale(x))` and `to_number(x::text, …)` were now refused. They answer again, and `long_numerics.sql` tests them.
- **Still open:** [Values stored before version 3](product-stored-before-an-upgrade-differs-in-its-last-digit.md).

## What was tried

Each candidate was built, and its answers compared with PostgreSQL's on 3,000 random shipments. *Fresh* is 13 identities and billing sums a row. The other columns are 10 comparisons a row of stored rates, costs
and totals with recomputed ones: as stored, after COPY out and in, and as stored by the previous build and read after the raise. The figures are wrong answers.

| Candidate | Fresh, of 39,000 | Stored, of 30,000 | Restored | Upgraded |
| --- | --- | --- | --- | --- |
| No guard digits | 11,508 | 1,880 | 1,880, and 4 of the 10 queries fail | 1,880 |
| Guard digits, not in text | 0 | 0 | 4,834 | 5,690 |
| A quotient has none of its own | 0 | 0 | 4,828 | 5,403 |
| Nor does it use its operands' | 5,344 | 1,909 | 4,220 | 4,686 |
| A product does not use its operands' | 2,158 | 0 | 3,107 | 3,267 |
| A table does not hold them | 0 | 4,834 | 4,834 | 5,690 |
| A product of two quotients has 28 digits | 3,779 | 0 | 0 | 14,825 |
| Rounded values are compared by 30 digits | 0 | 0 | 0 | 0 |
| **Text holds them** | 0 | 0 | 0 | 5,690 |

Comparing by 30 digits only looks best. A rate then differed from its own digits written as a literal in 117 of 200 rows, since a literal is exact. And equal keys lie on different segments,
because stored rows were placed by all 38 digits: a join on the distribution key lost 130 of 3,000 matches, and a unique key could not be trusted.

Leaving out the guard digits whenever the 38 end in eight zeros still left 10 wrong after a restore: repeating digits often cancel, as in `rate * 819`.

A dump made with `--inserts` holds a rate of up to 38 digits as a bare literal, which [is exact](restored-rates-cannot-be-added-up.md), so its product can fail with 22003, also in a CHECK during the restore.
Counting an assigned literal as a quotient mended that, but broke the rule that exact values are never rounded (`exactness.sql`), and was undone.

This fix has since been replaced: [an unconstrained numeric is exact](../numerics.md#any-number-of-digits).
