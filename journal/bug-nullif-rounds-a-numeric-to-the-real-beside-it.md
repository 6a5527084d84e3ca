# NULLIF rounds a numeric to the real beside it

**How it showed.** `nullif(amount, waived)`, of an unconstrained `numeric` and a `real`, gave 1.2345679e+06 for 1234567.89, and NULL for values that `=` tells apart.

**Cause.** To keep a numeric's scale, the two were given a common type as in COALESCE, which is `real`. Their operator takes doubles.

**Fix.** Beside a `real` the arguments are converted as for `=`.

**Cost.** The result is now a `double precision`, as in PostgreSQL. A view that was stored with such a column returns that too, though the catalog says `real` until it is made again. A materialized view keeps its `real` column.

**Test.** `bugs/wrong/nullif-rounds-a-numeric-to-the-real-beside-it.sql`.
