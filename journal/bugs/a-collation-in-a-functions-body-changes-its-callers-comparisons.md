# A collation in a function's body changed its caller's comparisons

Found by an independent test of queries. With `COLLATE "und-x-icu"` in the body of a SQL function, the caller's comparisons, sorts, extremes and `upper` followed it.

- **Cause.** COLLATE leaves a mark in an expression, and an inlined body brought its marks along.
- **Fix.** The result of each call in an expression is marked with the collation of its arguments, where it would have another. A new form of the mark stands for no collation. It needs no new function, so hosts of the last release can compute it.
- **Test.** The regression script of this name, and `result_collation.sql`.
- **Cost.** If the arguments' collation is in doubt and the body names one that knows Unicode, the result's is in doubt too. Ordering it, or changing its case, then needs a COLLATE.
