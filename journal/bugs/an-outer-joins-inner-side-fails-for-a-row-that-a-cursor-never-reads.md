# An outer join's inner side fails for a row that a cursor never reads (open)

- **Found by** the fix [for subqueries](a-subquery-fails-for-a-row-that-a-cursor-never-reads.md), which left this case.
- **How it shows.** `FETCH 1` fails for a division by zero in the third row's match.
- **Cause.** Only a join's first input is taken a few rows at a time. Nor is a full join split, or one whose other side could differ between runs.
- **Left.** Move a strict expression of the inner side above the join, as PostgreSQL does.
- **Test.** The reproduction of this name, an expected failure.
