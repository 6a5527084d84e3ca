# A definer's function quoted a row that its argument excludes

- **Found by** an independent test of definitions and rights.
- **How it showed.** `setting JOIN depot ON value::int = id WHERE key = wanted` failed for another key's value, even in the exact plan.
- **Cause.** The argument's condition became a join with the domain, and could come after the cast. Any correlated subquery did the same.
- **Fix.** The relation is first semi-joined with the domain, beneath a barrier: see [one meaning](../one-meaning-for-stored-expressions.md).
- **Tests.** The reproduction of this name, and `a-subquery-fails-for-no-row-that-its-outer-value-excludes.sql` and `a-definers-query-fails-for-no-row-that-its-argument-excludes.py`.
- **Cost.** One more join for each restricted relation of an exact subquery that can fail. It has not been measured.
