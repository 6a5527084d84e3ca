# An ASOF JOIN on some computed kilobytes compares every pair (open)

- **Found by** an independent test of queries, as part of [a failure for memory](a-where-that-computes-some-kilobytes-a-row-fails-for-memory.md).
- **How it shows.** A join of 24,000 rows on such an expression took 300 s on a busy machine.
- **Cause.** `End::evaluate` in `join/band.rs` gives up the range when a batch's text is over the limit for one row.
- **Tried.** Halving a batch in `Evaluator::select`. That made the join answer, but not by its range.
- **Left to try.** Halve the batch in `End::evaluate` too.
- **Test.** `queries/an-asof-join-on-some-computed-kilobytes-compares-every-pair.py`, an expected failure.
