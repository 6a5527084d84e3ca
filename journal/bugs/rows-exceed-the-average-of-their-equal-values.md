# Rows exceeded the average of their equal values

**How it showed.** Rows that all had one rate, a product of quotients, were found above their own average, and had a spread.

**Cause.** Such a rate fills 38 digits, so its sum was rounded, on each segment and again at the end. The average had fewer places than the values.

**Fix.** For a numeric that may hold a quotient, the binder also sums the terms' places beyond the 12th, which is exact (`sql/src/scalar/long_sum.rs`). With the rounded sum, that gives the exact sum in two parts.
A sum is rounded once from those, so it no longer depends on where the rows lie. `avg(x)` and `sum(x) / count(*)` divide the exact sum. For the spread, see [the overflow of stddev](stddev-of-ordinary-numerics-overflows.md).

**Tests.** The reproduction, and `long_numerics.sql`.

**Cost.** One more aggregate, and a remainder for each row, in a sum or average of unconstrained numerics. Integers and `numeric(p, s)` are as they were. It uses only functions that release 0.1 has, which a wider accumulator would not, so no format changed.

**Since then.** A numeric [keeps what rounding took off](weighted-average-of-equal-rates-differs-from-the-rate.md), which cures weighted averages too. The second aggregate serves only below that cluster version.
