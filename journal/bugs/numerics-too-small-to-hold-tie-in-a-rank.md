# Numerics too small to hold tied in a rank

- **Seen:** `rank() OVER (ORDER BY exp(-age))` tied all rows whose key was under 1e-38.
- **Cause:** Such values [all went on as 1e-38](small-numerics-become-zero.md).
- **Fix:** They still look so, but their [remainder](weighted-average-of-equal-rates-differs-from-the-rate.md) holds their first 18 digits and an exponent. Below 1e-22 it is part of the key by which values are compared, sorted and joined.
  A key without one hashes as before, since senders hash for their receivers.
- **Test:** The reproduction, and `decayed_weights.sql`.
- **Cost:** A product under 1e-4000 fails with 22003. Showing or storing a value that has lost digits fails as it did.

This fix has since been replaced: [an unconstrained numeric is exact](../numerics.md#any-number-of-digits).
