# Tiny numerics lose digits before an upgrade (open)

- **Seen:** When the test of underflows was moved to a cluster below version 3, three of its 31 statements answered with lost digits. They did so there before numerics became exact, too. After the raise all have PostgreSQL's answers.
- **Cause:** Earlier builds must be able to read every value, so it has 38 places at most. One that has underflowed then looks like what is left when long values cancel, and an earlier build does not say which it has made.
- **Left open because:** To fail whenever a sum, an extreme or a power is that small would also fail statements that are answered rightly today, such as the greatest deviation of equal rates from their mean. That was not built.
- **Test:** `wrong/tiny-numerics-lose-digits-before-an-upgrade.py`, an expected failure.
