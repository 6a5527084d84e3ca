# The order of a join is lost after a recursive UNION (open)

**Shows.** `r, (SELECT ... ORDER BY id DESC) q WHERE n = 1 LIMIT 3` gives 1, 2, 3 for 6, 5, 4. One row of `r` is left, so no plan of PostgreSQL's loses that order.

**Cause.** `may_be_endless` in `plan` takes each recursion whose step drops no rows for endless, though a UNION ends once its rows repeat. A join with an endless first side has no order, since it cannot be sorted. So it is right with the sides swapped, or with a WHERE in the recursion's step.

**Still open.** An independent review found it. No fix has been tried: to take every UNION for finite would sort the endless ones too, which a LIMIT ends today.
A fix must prove that the step has few values, or keep the second side's order without a sort.

**Test.** `wrong/order-of-a-join-is-lost-after-a-recursive-union.sql`, an expected failure.
