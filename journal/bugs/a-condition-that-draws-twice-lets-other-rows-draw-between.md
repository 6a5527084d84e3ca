# A condition that draws twice let other rows draw in between

- **Seen:** Over five rows, `nextval('s') BETWEEN SYMMETRIC 4 AND 2` passed other rows than in PostgreSQL, and `nextval('s') + 1 = nextval('s')` passed none.
- **Cause:** An expression is evaluated for a batch at a time, and on all segments at once.
- **Fix:** If two calls of a filter may move one sequence, its rows are gathered on one site. There the workers take turns, and test one row at a time. No format changes.
- **What failed:** Testing row by row without gathering, since other segments drew between a row's calls. [Some forms](a-condition-draws-for-other-rows-or-in-another-order.md) are still open.
- **Test:** none any more, since [that order is not promised](../volatile-calls.md) and the fix is gone. Of 600 generated statements, 343 came to agree with PostgreSQL, and none ceased to.
- **Cost:** Each such draw is a round trip to the coordinator: 3 s for 10,000 rows in a debug build, where it took 0.01 s. In a release build on a busy machine, 100,000 rows took about 40 s instead of 0.03 s. A condition that draws once, or from two sequences, is as fast as it was.
