# A cursor gets no row of some endless recursions (open)

**Shows.** FETCH runs until it is cancelled if the recursion is joined to a table or passes a window, as at 220bd883. With a LIMIT in the query it answers.
Since [a join keeps its sorted side's order](order-of-a-join-is-lost-after-a-recursive-union.md), that holds too for a UNION before such a side, unless its step plainly grows. 220bd883 answered for `n + 1 + n % 2`.

**Cause.** A cursor has no limit that a [tally](../recursion-limits.md) could count to. And a UNION that is not known to be endless is sorted, as one that ends must be.

**Still open.** No list of steps tells all the endless UNIONs from those that end. To undo the sort would bring back wrong rows for the latter, which is worse than no row for the former.

**Tried.** A step is now also known to be endless if [an integer provably rises](endless-recursion-that-always-rises-gives-a-cursor-no-row.md), as with `abs(n) + 1`. That proof does not reach a stride that varies, a seed from a table, or other types.
To stream and keep the order too would take a join that pairs each row with the sorted side in turn. That is a new operator, and was not tried.

**Test.** `queries/a-cursor-gets-no-row-of-some-endless-recursions.py`, an expected failure.
