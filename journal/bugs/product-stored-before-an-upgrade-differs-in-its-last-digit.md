# A product stored before an upgrade differs in its last digit

**Now [an upgrade note](../../docs/upgrading.md#numerics-that-were-rounded):** no result is rounded so any longer, and `cluster/releases.rs` tests the remedies. What follows is how it stood in release 0.2.

- **Seen:** Of 1,000 costs that were stored below cluster version 3, 587 differ in their last digits from those computed from the same inputs after the raise. With guard digits it was 172, since comparisons ignored those.
- **Cause:** Below version 3 each step is rounded to 38 digits. After the raise [the result is PostgreSQL's](../numerics.md#any-number-of-digits), and the stored one is not.
- **Why no fix is possible:** 220bd883 stores `(1.0/3) * (1.0/3)` and `(1.0/3) * (1.0/3) + (1e-20/3) * 1e-20` as the same bytes, and PostgreSQL tells them apart. To equal both, the stored value would have to make them equal to each other,
  which is [the bug that changed another key's row](numerics-that-differ-beyond-38-digits-are-equal.md). Nor can a raise compute it again: a table does not record how its values were made.
- **Why this build rounds too, until the raise:** An earlier build may be computing the same expression on another segment, and may come back to read the file. Digits that only this build could read would make a key's value, and so its segment, depend on the build.
  To refuse the rounded value instead would refuse everyday statements that work today.
- **Tried:** [Seven other ways](quotient-of-a-reloaded-rate-differs-in-its-last-digit.md#what-was-tried), all within 38 digits. To go on rounding is to keep 11,508 of 39,000 identities and sums wrong in every cluster, for good.
- **What holds:** After the raise a stored value is just the number that it prints as, and all that is computed from it is what PostgreSQL computes from that number.
- **Lessened:** A CHECK that such a row once passed [no longer refuses an UPDATE of its other columns](a-check-on-a-rounded-cost-refused-every-update.md).
- **Test:** `upgrades/product-stored-before-an-upgrade-differs-in-its-last-digit.py`, an expected failure.
