# The draws of an outer join among other joins ignore the written order (open)

**Shows.** In a correlated subquery, `nextval` in a left join's condition is not called for the outer rows in their order. Another join lies between that one and the WHERE,
or its right side draws too.

**Cause.** A join takes its rows in no order. It [becomes a LATERAL item](bug-draws-of-a-correlated-subquery-ignore-the-written-order.md) only if the correlated filter is right above it.

**Tried.** Making it one in every case. No filter could then sink beneath it, so it drew for every pair of an outer and an inner row.

**Test.** `wrong/draws-of-an-outer-join-among-other-joins-ignore-the-written-order.sql`, an expected failure.
