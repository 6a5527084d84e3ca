# A cast to float failed on hidden rows, and so told their values

- **Found by** an independent test of row security.
- **How it showed.** Under a policy with a subquery, a condition that cast a huge numeric to `float8` was run on hidden rows.
- **Cause.** Every cast of an exact number to `float8` was taken to be unable to fail. A `numeric` without a precision can be too large or too small for one.
- **Fix.** That cast can fail, so it is no longer computed early.
- **Tests.** The reproduction of this name.
- **Cost.** A condition with such a cast stays above a policy, like one with a division.
