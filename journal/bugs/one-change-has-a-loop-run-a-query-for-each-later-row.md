# One change had a loop run a query for each later row

- **Found by** a review of the fix of [volatile calls in cursors](../volatile-calls-in-cursors.md). No release had it.
- **How it showed.** After one CREATE TEMP TABLE, a loop of 20,000 rows that had taken 0.7 s met a timeout of 12 s. One write did the same.
- **Cause.** Every definition counted as a change of what the function reads, and a result that was stale once stayed so.
- **Fix.** Only definitions of what the functions name count. After eight rows with no write, a fetch also computes as many rows ahead as have passed since the write, up to 1,024.
- **Tests.** `volatile_calls_computed_again.sql` checks the answers. No test asserts on the time.
- **Cost.** A write throws away at most as many computed rows as were fetched since the last.
- **Since.** [A refusal](../volatile-calls-in-cursors.md) has replaced this, with tests of its own.
