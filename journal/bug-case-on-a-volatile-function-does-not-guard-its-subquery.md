# A CASE on a volatile function does not guard its subquery

**How it shows:** 21000 from a subquery in a branch that no row takes, when the branch's condition calls a VOLATILE PL/pgSQL function. Earlier builds do the same.

**Cause:** A guard repeats the condition, and a volatile one may not be repeated.

**Open.** The condition would have to be computed into a column first, as it is for a subquery that has an effect.
