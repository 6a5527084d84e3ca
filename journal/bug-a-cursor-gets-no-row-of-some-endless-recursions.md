# A cursor gets no row of some endless recursions (open)

**Shows.** FETCH runs until it is cancelled if the recursion is joined to a table or passes a window, as at 220bd883. With a LIMIT in the query it answers.
Since [a join keeps its sorted side's order](bug-order-of-a-join-is-lost-after-a-recursive-union.md), that holds too for a UNION before such a side, unless its step plainly grows. 220bd883 answered for `abs(n) + 1`.

**Cause.** A cursor has no limit that a [tally](recursion-limits.md) could count to. And a UNION that is not known to be endless is sorted, as one that ends must be.

**Still open.** No list of steps tells all the endless UNIONs from those that end. To undo the sort would bring back wrong rows for the latter, which is worse than no row for the former.

**Test.** `promise/a-cursor-gets-no-row-of-some-endless-recursions.py`, an expected failure.
