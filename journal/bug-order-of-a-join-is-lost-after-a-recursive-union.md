# The order of a join is lost after a recursive UNION (open)

**Shows.** `r, (SELECT ... ORDER BY id DESC) q WHERE n = 1 LIMIT 3` gives 1, 2, 3 for 6, 5, 4. One row of `r` is left, so no plan of PostgreSQL's loses that order.

**Cause.** Not known. It is right with the sides swapped, or with a WHERE in the recursion's step.

**Still open.** An independent review found it, and no fix has been tried.

**Test.** `wrong/order-of-a-join-is-lost-after-a-recursive-union.sql`, an expected failure.
