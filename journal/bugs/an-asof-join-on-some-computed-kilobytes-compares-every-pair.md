# An ASOF JOIN on some computed kilobytes compared every pair

- **Found by** an independent test of queries, as part of [a failure for memory](a-where-that-computes-some-kilobytes-a-row-fails-for-memory.md).
- **How it showed.** A join of 24,000 rows on such an expression took 300 s on a busy machine.
- **Cause.** A band join gave up its range when a batch's text was over the limit for one row.
- **Fix.** Both sides, and the sort of a join that spills, compute their ends in smaller pieces. If the build side's take 16 MiB more than its rows, they are ranked by their first bytes, and the condition settles ties.
- **Left.** Values that agree in all of those bytes, at least 80, are still compared in pairs.
- **Test.** The reproduction of this name.
