# A tiny extreme of a difference loses digits before an upgrade

**Gone:** [no cluster below version 3 is served any longer](../one-served-version.md). What follows is how it stood in release 0.2.

This is what [an earlier mend](tiny-numerics-lose-digits-before-an-upgrade.md) left. It ends when the cluster version is raised to 3.

An extreme that comes of a difference, such as `max((x - 1) * 1e-20 / 1e25)`, shows 1e-38 for 1e-43 (`upgrades/tiny-extreme-of-a-difference-loses-digits-before-an-upgrade.py`, an expected failure).
And a whole power that rounds to zero at 38 places stays zero, although PostgreSQL may have kept more places of its base. The same test shows that.

- **To fail on every tiny extreme** would refuse reconciliations. Of 200 rows of rates, `max(abs(p * q * r - p * (q * r)))` is 1e-38 here and 0 in PostgreSQL. It has the very bits of the wrong answer above, so no check of the result tells them apart.
- **A mark on values that have underflowed** would fit in the spare bytes of the form that is sent, and was not built, since it would refuse them too: `max(abs(p * q * r - p * (q * r)) / q)` and
  the greatest squared error `max((p / kg * kg - p) * (p / kg * kg - p))` do underflow. The second is 1.5575e-34 here and 1.557504e-34 there. Those digits cannot be held, so such a query can only fail or lose them.
- **To fail on a power that is zero** would likewise refuse the square of a deviation that is only a quotient's last digit.
- **To excuse no difference of a stored value and a constant** was built and undone. Both extremes of the test then failed with 22003, as they should. But so did the reconciliation
  `max(abs(total - 1) / q)` of a stored total that is 1 but for its last digit, which is answered now. A difference of two columns would also have stayed wrong.
