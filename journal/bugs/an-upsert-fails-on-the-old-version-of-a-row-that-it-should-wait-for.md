# An upsert failed on the old version of a row that it should have waited for

**How it showed.** An upsert that took 30 from a stock of 0 got 23514, while an open transaction was adding 100. A handler for that error lost the write silently. An independent test of concurrent writes found it.

**Cause.** Rows were named and locked only after an attempt had succeeded. Nothing asked whether a failed one would have counted.

**Fix.** A failed attempt's steps are run again up to the one that fails, only to name their rows. Those are locked as usual, and the error stands only if they are unchanged. See [attempts.md](../attempts.md).

**Test.** The reproduction, and `attempts::`.

**Cost.** A failing upsert runs up to one more query for each of its steps. So does a failing write with RETURNING or with a write in WITH, if its table has other writers.
