# Small numerics became zero

A quotient, product, power or logarithm kept 38 places, however few digits that left, so what was computed from it could be wrong in its first digit.

An inexact result that has 38 places and fewer than 17 digits now fails with 22003 (`expr/src/numeric/underflow.rs`). That alone would refuse `round(avg(z_score), 4)` and `1 / (1 + exp(-x))`, which were right.
So the evaluator lets a value underflow where its far places cannot be seen: under `round`, `trunc` or a cast, or in a sum with a short constant (`expr/src/eval/underflow.rs`).

The tests are the reproduction and `long_numerics.sql`. No format changed. The cost is that a tiny value now fails even if it would have vanished later, as in `sum(exp(-x))` with `x` above 50, and that a rounded numeric is not shared with its other occurrences.
