# Numerics too small to hold passed for equal

- **Seen:** Two columns of values under 1e-38 compared as equal, their difference and variance were zero, and their square root was 1e-19. The square of a value under 1e-11 could lose digits unnoticed.
- **Cause:** Such values [all went on as 1e-38](small-numerics-become-zero.md), and a whole power took its places from a base that had lost some.
- **Fix:** They [keep their digits](numerics-too-small-to-hold-tie-in-a-rank.md), which arithmetic, sums, variances, roots, powers and casts to floats use.
- **Test:** The reproduction, `decayed_weights.sql` and `tiny_numerics.sql`.
- **Cost:** None beyond that of remainders.

This fix has since been replaced: [an unconstrained numeric is exact](../numerics.md#any-number-of-digits).
