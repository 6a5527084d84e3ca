# A subquery fails for a row that a cursor never reads (open)

- **Found by** the work on [rows that nobody reads](../rows-that-nobody-reads.md), which left this case.
- **How it shows.** `FETCH 1` fails for a division by zero in the third row's subquery. An error beneath a join comes early too.
- **Cause.** The subquery is computed for all rows at once, beneath the part of the query that waits for its reader.
- **Tried.** A query that fails is run again in two parts, which puts off the errors of its outermost select list and WHERE only.
- **Left to try.** Carry an error through a join as a value of its row, and raise it when that row is read.
- **Test.** `queries/a-subquery-fails-for-a-row-that-a-cursor-never-reads.sql`, an expected failure.
