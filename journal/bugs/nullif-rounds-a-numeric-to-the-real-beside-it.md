# NULLIF rounds a numeric to the real beside it

**How it showed.** `nullif(amount, waived)`, of an unconstrained `numeric` and a `real`, gave 1.2345679e+06 for 1234567.89, and NULL for values that `=` tells apart.

**Cause.** To keep a numeric's scale, the two were given a common type as in COALESCE, which is `real`. Their operator takes doubles.

**Fix.** Beside a `real` the arguments are converted as for `=`.

**Cost.** The result is now a `double precision`, as in PostgreSQL. A stored row that passed a check only by the rounding can now fail it, in an UPDATE or a restore.
A function that RETURNs such a QUERY as a `real` fails with 42804, as in PostgreSQL. A view that is restored from a dump gets the new type, so another that passes its column to a function of `real` needs a cast.

**What failed.** An independent review found that stored views stopped working if they passed the result to a function of `real`, or used it in a recursion or an array.
Others returned a type that the catalog did not give. Now a view, check or default that fits only with a `real` gets the result rounded to one (`RowReading`),
also from a dump and in CREATE OR REPLACE VIEW. Drop and create a view to get the double.

**Test.** `bugs/regressions/nullif-rounds-a-numeric-to-the-real-beside-it.sql`, and `bugs/definitions/definitions-that-need-a-real-from-nullif-fail.py`.
