# A volatile call deep in a cursor misses the writes between fetches

- **Found by** the work on [volatile calls in cursors](../volatile-calls-in-cursors.md), which left this case.
- **How it shows.** A cursor over `WHERE can_afford(amount)` gives three purchases of 60 on a credit of 100, though each is spent before the next fetch. PostgreSQL gives one. A call in a subquery or a view is as stale.
- **Cause.** The query runs ahead on the cursor's snapshot. A fetch computes again only the calls of the outermost select list.
- **Tried.** Refusing a fetch after such a write was built and withdrawn, since it refused loops that were right.
  No narrower refusal was found. A second run of the query cannot tell whether its other answer is for a row that has been fetched already, and would cost a whole query for each fetch.
- **Left to try.** Lift the calls of a simple subquery or view into the outermost list. Give a condition's inputs as hidden columns too, and test it at the fetch.
- **Test.** `routines/a-volatile-call-deep-in-a-cursor-misses-the-writes-between-fetches.py`, an expected failure.
- **Since.** [A refusal](../volatile-calls-in-cursors.md) has replaced this, with tests of its own.
