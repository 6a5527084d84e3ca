# A weighted average of equal rates differed from the rate

- **Seen:** `sum(rate * kg) / sum(kg) <> min(rate)` in a group with one rate, and so did `rate * kg / kg <> rate`.
- **Cause:** A product of quotients fills 38 digits, so each further step was rounded in the digit that is compared.
- **Fix:** A rounded numeric keeps a *remainder* of 15 guard digits (`expr/src/numeric/long.rs`). Sums, products and quotients use it. Comparisons and hashes do not,
  so a value still equals its 38 digits, and their difference is zero. It lies in spare bits of a batch's 256, and above the header's byte in a file. A sum no longer needs a second aggregate to be exact.
- **Review:** An independent review found that `%` and `div` ignored the guard digits, so that `floor(cost - cost % 1)` could be one too small. They use them now.
  So did arrays and rows, which made `(ARRAY[rate])[1] * kg <> rate * kg`. An element with a remainder has a tag of its own, and 12 bytes more.
  And a result that is resumed after a failure told rows apart by their guard digits, which for a group's key are up to chance.
- **Test:** The reproduction, `long_numerics.sql`, and the tests of `long.rs`. Of 2,500 random queries of quotients, powers and sums, 117 differed from PostgreSQL before, and [one](square-of-a-tiny-product-is-zero-too-soon.md) needed a fix of its own.
- **Cost:** A step on a value with a remainder uses big integers: `sum(a / b * (1 - c / 300) * b)` takes about twice the processor time. A group's sum of unconstrained numerics takes 80 bytes, not 48. A stored column of such values is up to 7 bytes a row larger.
  Remainders are made only once the cluster version allows it, and until then all is as it was.
- **Since then:** Text [holds the guard digits too](quotient-of-a-reloaded-rate-differs-in-its-last-digit.md). [Values stored earlier](product-stored-before-an-upgrade-differs-in-its-last-digit.md) lack them.
- **Rejected:** Rounding products to fewer digits, which only moves the problem, and a tolerance in `=`, which no hash could follow.

This fix has since been replaced: [an unconstrained numeric is exact](../numerics.md#any-number-of-digits).
