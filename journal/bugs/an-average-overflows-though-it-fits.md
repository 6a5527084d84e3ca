# An average overflowed though it fitted

- **Found by** an independent test of answers.
- **How it showed.** `avg` of a million values of `numeric(38,18)` gave 22003. So did a RANGE frame whose offset had more places than its key.
- **Cause.** `avg` is a sum over a count, and a sum of fixed places ends at 38 digits. A frame's bound is the key plus the offset, with the same limit.
  The same held for the count times the sum of squares in a regression, from ten million rows of 12 digits, and for the 64-bit sum under `avg` of `integer`, from four billion rows.
- **Fix.** A hidden sum of terms of over 27 digits is an unconstrained `numeric`, as are a bound of 38 digits and a co-moment. That of `integer` has 38 digits.
  The rule that takes the zeros out of a sum keeps such an average's total unconstrained.
- **Test.** `an-average-of-wide-decimals-overflows-though-it-fits.sql` and `a-range-frame-overflows-when-its-offset-has-more-places-than-its-key.sql`.
- **Cost.** The first fix cast every term to `numeric`, which made `avg(price * quantity)` of two `numeric(15,2)` 245 ms against 58. [A fold of its own](#a-fold-for-the-wide-sum) has mended most of that.
  Averages of `integer` and of wide terms no longer share their total with a written `sum`.
- **Left.** A written `sum` keeps its limit, since most sums of products have a wide type. Averages of floats and intervals overflow where PostgreSQL's do.

## A fold for the wide sum

The plan still asks for the sum of a cast. The executor drops the cast, adds the 128-bit terms in 256 bits, and makes a `numeric` of each total.
So no format changes, and a host of 0.4.0 gives the same answer by the slow way. Groups and windows share the fold.

These are milliseconds of processor time in all processes, for six million rows on three segments: test build, busy machine, best of seven, or of three in the last two rows.
`sum` with `count` is the plan that `avg` had in 0.4.0. It was measured in the build that has the fold, and varied by up to a third between runs.

| Average of | With the cast | With the fold | `sum` with `count` |
| --- | --- | --- | --- |
| A product of two `numeric(15,2)` | 654 | 261 | 290 |
| A `numeric(38,2)` | 565 | 239 | 228 |
| The product, in 100 groups | 688 | 198 | 246 |
| `CASE WHEN ... THEN` the product `ELSE 0 END` | 595 | 313 | 246 |
| The product, over 100 windows | 1,694 | 1,372 | 1,151 |
| The product, in a million groups of six rows | 2,298 | 2,921 | 1,488 |

Where a partial aggregate hardly reduces its rows, each partial sum still travels as a `numeric`, and the average costs twice what it did in 0.4.0.
The fold gains nothing there: the ratio to `sum` with `count` was 2.1 with the cast (against 1,115), and is 2.0.

| Option | Outcome |
| --- | --- |
| A new kind of aggregate in the plan | Not built. Every rewrite of sums would have to know it, and a cluster at version 5 would need the cast as well. |
| Two sums, of each term's high and low digits | Not built. It divides once for each row. |
| Partial sums of 38 digits, and a second run after an overflow | Not built. It would mend the million groups, but a query with a volatile call cannot run again. |
