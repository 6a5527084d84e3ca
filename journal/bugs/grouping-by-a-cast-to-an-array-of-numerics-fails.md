# Grouping by a cast to an array of numerics fails

**How it showed.** GROUP BY a cast to an array of numerics failed with 42846.

**Cause.** Another form of the key was cast from the bytes by which it is compared.

**Fix.** It is cast from the value that is shown. It costs nothing.

**Test.** `bugs/regressions/grouping-by-a-cast-to-an-array-of-numerics-fails.sql`, and `scripts/rare_arguments.sql`.
