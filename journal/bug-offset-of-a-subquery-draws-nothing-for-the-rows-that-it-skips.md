# An OFFSET of a subquery draws nothing for the rows that it skips (open)

**Shows.** Under `OFFSET (subquery)`, `nextval` is not called for the skipped rows, so a page is numbered from 1. PostgreSQL numbers this one from 6.

**Likely cause.** `deliver` (crates/sql/src/query/ordering.rs) makes the calls after the whole limit, since it cannot add such an offset to the count.

**History.** It came with the fixes that count calls: the build before them agreed with PostgreSQL here, but dropped or shared calls in commoner queries. No fix has been tried.

**Test.** `wrong/offset-of-a-subquery-draws-nothing-for-the-rows-that-it-skips.sql`, an expected failure.
