# Small numerics became zero

A quotient, product, power or logarithm kept 38 places, however few digits that left, so what was computed from it could be wrong in its first digit.

An inexact result that has 38 places and fewer than 17 digits now fails with 22003 (`expr/src/numeric/underflow.rs`), but only where its digits would reach the client or a table.
A first version failed nearly everywhere, and an independent review found that it refused `sum(amount * exp(-age))`, `exp(-x) < 0.01` and a top ten by such a weight, which had been right.

So a value may underflow under a rounding, a cast, a comparison, a sum, a maximum or a minimum (`expr/src/eval/underflow.rs`), even if that is in another operator (`executor/src/worker/seen_numerics.rs`).
It then keeps its sign and is never zero. It still fails if it is a divisor, if its logarithm is taken, if it is multiplied by 1e16 or more, if it is compared with its like, or if a sum has nothing larger to show.
A second review found that a maximum went on as 1e-38 into a logarithm, a cast or a table, and that `floor`, `sign`, `width_bucket` and `min` failed for no reason. An extreme that is seen is now checked where it is made, unless the plan has a difference and no power.
A shown difference of two faint values fails too, and so does an underflow that is compared with a constant under 1e-32.

The tests are the reproduction, `long_numerics.sql`, `decayed_weights.sql` and `tiny_numerics.sql`. No format changed.

**Cost.** A tiny value fails when it is stored in a table or a PL/pgSQL variable, or is given to `lag`, `percentile_cont` or a root by `power`, even if it would have been rounded away later.
A sum that is shown fails if it and one of its terms are under 1e-22 and not zero, since a value does not tell whether it has underflowed.

Such values [tied in a rank](numerics-too-small-to-hold-tie-in-a-rank.md), and [passed for equal in some other places](numerics-too-small-to-hold-pass-for-equal.md), until they were given a remainder.
