# A subquery failed for a row that a cursor never read

- **Found by** the work on [rows that nobody reads](../rows-that-nobody-reads.md), which left this case.
- **How it showed.** `FETCH 1` failed for a division by zero in the third row's subquery, or beneath a join.
- **Cause.** A query that failed was run again in two parts, but only its outermost select list and WHERE waited for the reader.
- **Fix.** If the part beneath fails too, it is split at its topmost join, and so on down. The join runs over some rows of its first input at a time, which are halved until the bad one stands alone.
- **Cost.** A query that fails is run again for each join, and each has up to ten seconds before the error stands. One with an order and a join that can fail keeps a digest of its rows.
- **Test.** The regression of this name, and `unread_rows_of_joins.sql`.
