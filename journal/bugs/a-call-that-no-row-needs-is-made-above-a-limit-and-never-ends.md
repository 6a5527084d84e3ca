# A call that no row needed was made above a LIMIT, and never ended

- **Found by** the work on [unneeded calls](../unneeded-calls.md), which left this case.
- **How it showed.** `CASE WHEN parts > 1 THEN instalments(12, 0) ELSE 1 END` ran until it was cancelled, beside `random()` and above a LIMIT, a recursion or a system view.
- **Cause.** The trial run, which tells whether a row needs a slow call, was made only where two runs must compute the same rows.
- **Fix.** It is made there too. If it does not need the call, the plan makes that for each row that turns out to. This serves any function [that runs no query](a-call-with-a-query-that-no-row-needs-is-made-above-a-limit.md).
- **Cost.** Such a statement with a call of over a second is run twice.
- **Test.** The reproduction of this name.
