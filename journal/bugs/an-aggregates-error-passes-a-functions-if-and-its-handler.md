# An aggregate's error passed a function's IF and its handler

Found by an independent test of queries. `ntile(0)` and an overflowing sum failed for a row that had returned, or whose handler should have caught that.

- **Cause.** The compiler's own test of whether a query can fail overlooked aggregates and window functions.
- **Fix.** It asks the plan ([Hazards](../hazards.md)). A query whose error a handler would catch is refused with 0A000, as documented for every other such query.
- **Test.** The reproduction of this name, and `needless_rows.sql`.
- **Cost.** A function called for each row that sums floats or intervals under a handler that names that overflow is now refused, though it worked while nothing overflowed. Under `WHEN OTHERS` [it runs](a-function-that-performs-a-grouped-sum-of-floats-is-refused.md), and the error is not caught. Exact sums, and handlers such as `no_data_found`, are not affected.
