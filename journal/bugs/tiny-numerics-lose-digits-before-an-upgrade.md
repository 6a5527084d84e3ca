# Tiny numerics lose digits before an upgrade (partly open)

- **Seen:** When the test of underflows was moved to a cluster below version 3, three of its 31 statements answered with lost digits: a sum with a volatile term, a `max` in a query that also subtracts, and a whole power of a rounded value. After the raise all have PostgreSQL's answers.
- **Cause:** Earlier builds must be able to read every value, so it has 38 places at most. One that has underflowed then looks like what is left when long values cancel.
  So one difference anywhere in a plan excused all its extremes. A sum was checked only where its two parts are added, and a volatile one has no parts. A whole power trusted the places of its base.
- **Fix:** All three fail with 22003. `seen_numerics.rs` follows each column to what went into it, and excuses an extreme only for a sum or difference of its own, outside any divisor. No format or plan changed.
- **Test:** `upgrades/tiny-numerics-lose-digits-before-an-upgrade.py`, and `cluster/releases.rs`, which also has statements that must still be answered.
- **Cost:** One more walk of each plan. Below version 3, an unrounded `(p * q) ^ 12` of two quotients fails if it is between 1e-38 and 1e-22, as the product of those factors does. It used to show the digits that fitted.
  So does a cast of it to `float8`. A volatile sum in which long values cancel, or an extreme of such a remainder that was stored and is then divided, now fails as its plainer forms did. Rounding them avoids that.
- **Still open:** [An extreme that does come of a difference, and a power that rounds to zero](tiny-extreme-of-a-difference-loses-digits-before-an-upgrade.md).
