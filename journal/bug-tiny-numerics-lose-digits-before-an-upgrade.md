# Tiny numerics lose digits before an upgrade (partly open)

- **Seen:** When the test of underflows was moved to a cluster below version 3, three of its 31 statements answered with lost digits: a sum with a volatile term, a `max` in a query that also subtracts, and a whole power of a rounded value. After the raise all have PostgreSQL's answers.
- **Cause:** Earlier builds must be able to read every value, so it has 38 places at most. One that has underflowed then looks like what is left when long values cancel.
  So one difference anywhere in a plan excused all its extremes. A sum was checked only where its two parts are added, and a volatile one has no parts. A whole power trusted the places of its base.
- **Fix:** All three fail with 22003. `seen_numerics.rs` follows each column to what went into it, and excuses an extreme only for a sum or difference of its own, outside any divisor. No format or plan changed.
- **Test:** `wrong/tiny-numerics-lose-digits-before-an-upgrade.py`, and `cluster/releases.rs`, which also has statements that must still be answered.
- **Cost:** One more walk of each plan. Below version 3, an unrounded `(p * q) ^ 12` of two quotients fails if it is between 1e-38 and 1e-22, as the product of those factors does. It used to show the digits that fitted.
  So does a cast of it to `float8`. A volatile sum in which long values cancel, or an extreme of such a remainder that was stored and is then divided, now fails as its plainer forms did. Rounding them avoids that.

## Still open

An extreme that does come of a difference, such as `max((x - 1) * 1e-20 / 1e25)`, shows 1e-38 for 1e-43 (`wrong/tiny-extreme-of-a-difference-loses-digits-before-an-upgrade.py`, an expected failure).
And a whole power that rounds to zero at 38 places stays zero, although PostgreSQL may have kept more places of its base. The same test shows that.

- **To fail on every tiny extreme** would refuse reconciliations. Of 200 rows of rates, `max(abs(p * q * r - p * (q * r)))` is 1e-38 here and 0 in PostgreSQL. It has the very bits of the wrong answer above, so no check of the result tells them apart.
- **A mark on values that have underflowed** would fit in the spare bytes of the form that is sent, and was not built, since it would refuse them too: `max(abs(p * q * r - p * (q * r)) / q)` and
  the greatest squared error `max((p / kg * kg - p) * (p / kg * kg - p))` do underflow. The second is 1.5575e-34 here and 1.557504e-34 there. Those digits cannot be held, so such a query can only fail or lose them.
- **To fail on a power that is zero** would likewise refuse the square of a deviation that is only a quotient's last digit.
