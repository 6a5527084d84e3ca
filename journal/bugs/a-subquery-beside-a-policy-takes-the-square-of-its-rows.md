# A subquery beside a policy took the square of its rows

- **Found by** an independent test of the mends of definers' functions, before their release.
- **How it showed.** With 100,000 outer and 60,000 inner rows, three correlated subqueries went from 0.2 s to over 5 processor seconds once any table of the statement had a policy.
- **Cause.** Beside hidden rows, each relation of an exact subquery is first [selected by all of its conditions](../one-meaning-for-stored-expressions.md) on outer values. That join has no key if the equality is on another relation.
- **Fix.** That is done only if a view or a function reads hidden rows by another's right. A table's own policy has removed its rows before any cast can quote one.
- **Test.** The reproduction of this name.
- **Cost.** None. A statement that reads such a view or function can still be quadratic in these shapes, which was preferred to a leak.
