# `setval` runs in a left join that nothing reads (open)

**Shows.** `setval` in a grouping that is left-joined on its key, and never read, moves its sequence. PostgreSQL drops the join, and the call with it.

**Likely cause.** Such a join is dropped if it only draws values, but kept if it has any other effect.

**History.** It came with the fixes that count calls: the build before them agreed with PostgreSQL here, but dropped or shared calls in commoner queries. No fix has been tried.

**Test.** `wrong/setval-runs-in-a-left-join-that-nothing-reads.sql`, an expected failure.
