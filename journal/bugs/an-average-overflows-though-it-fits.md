# An average overflowed though it fitted

- **Found by** an independent test of answers.
- **How it showed.** `avg` of a million values of `numeric(38,18)` gave 22003. So did a RANGE frame whose offset had more places than its key.
- **Cause.** `avg` is a sum over a count, and a sum of fixed places ends at 38 digits. A frame's bound is the key plus the offset, with the same limit.
  The same held for the count times the sum of squares in a regression, from ten million rows of 12 digits, and for the 64-bit sum under `avg` of `integer`, from four billion rows.
- **Fix.** A hidden sum of terms of over 27 digits is an unconstrained `numeric`, as are a bound of 38 digits and a co-moment. That of `integer` has 38 digits.
  The rule that takes the zeros out of a sum leaves such an average alone.
- **Test.** `an-average-of-wide-decimals-overflows-though-it-fits.sql` and `a-range-frame-overflows-when-its-offset-has-more-places-than-its-key.sql`.
- **Cost.** An average of such wide terms adds in 256 bits, after a cast. A fold of its own would be quicker, but is a new kind of plan.
  On six million rows (test build, busy machine, best of seven), `avg` of `numeric(38,2)` took 251 ms, and `sum` with `count`, which is its old plan, 52 ms.
  For a product of two `numeric(15,2)` it was 245 and 58 ms. Averages of `integer` and of `numeric(15,2)` took no longer than their sum and count.
  Those of `integer` and of wide terms no longer share their total with a written `sum`.
- **Left.** A written `sum` keeps its limit, since most sums of products have a wide type. Averages of floats and intervals overflow where PostgreSQL's do.
