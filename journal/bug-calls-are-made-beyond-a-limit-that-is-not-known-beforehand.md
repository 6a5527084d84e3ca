# Calls are made beyond a limit that is not known beforehand (open)

**Shows.** A sequence has moved further than in PostgreSQL. The rows are right. The limit of the outer query is a subquery, or its WHERE tests the drawn value.
A join between the limit and the calls does the same.

**Cause.** `calls_on_demand.rs` drops the unread rows before the calls, so it must know which they are before any is made.

**Tried.** A filter on other columns is [dealt with](bug-with-query-draws-for-rows-that-are-never-read.md) by counting the rows that pass it. That cannot work on the drawn value:
the executor would have to make calls one row at a time, and it computes a batch at a time.

**Test.** `wrong/calls-are-made-beyond-a-limit-that-is-not-known-beforehand.sql`, an expected failure.
