# Sorted LATERAL rows of equal arguments are interleaved (open)

**Shows.** If two left rows give a sorted LATERAL subquery equal arguments, their rows are interleaved: 3,3,2,2,1,1 for PostgreSQL's 3,2,1,3,2,1.

**Likely cause.** crates/planner/src/written_order sorts by the arguments and then by the subquery's keys, and nothing tells such left rows apart.

**History.** The build before the recent fixes was wrong here too. No fix has been tried.

**Test.** `wrong/sorted-lateral-rows-of-equal-arguments-are-interleaved.sql`, an expected failure.
