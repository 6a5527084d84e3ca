# Some aggregates showed an underflow as 1e-38

- **Seen:** `mode`, `percentile_disc` and a sum of volatile terms gave 1e-38 for far smaller values. So did `max`, in a query with a difference and no power.
- **Cause:** Nothing checked the first three. The last was let through, since it looked like what a difference leaves.
- **Fix:** A value's [remainder](numerics-too-small-to-hold-tie-in-a-rank.md) tells whether it has lost digits, so each of these is checked where it is seen, and fails with 22003.
- **Test:** `tiny_numerics.sql`.
- **Cost:** None.

This fix has since been replaced: [an unconstrained numeric is exact](../numerics.md#any-number-of-digits). Below version 3, [some are still shown so](tiny-numerics-lose-digits-before-an-upgrade.md).
